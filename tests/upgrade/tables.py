"""One hash table, which tasks on release 0.5.0's library and on today's fill in turn."""

import subprocess
from pathlib import Path

from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require
from tests.upgrade.builds import LIBRARY
from tests.upgrade.programs import use

MILLION = 1_000_000


def shared_by_both_libraries(trial: Trial, new: Path) -> None:
    old = trial.site.build
    trial.start()
    program = trial.site.folder / "table_task"
    subprocess.run(["gcc", "-O2", f"-I{old}/include", Path(__file__).with_name("table_task.c"), old / LIBRARY,
                    "-o", program], check=True)

    def expect(output: str, build: Path, job: str, *words: object) -> None:
        command = ["env", f"LD_PRELOAD={build / LIBRARY}", f"PAGEPOOL_JOB={job}", program, *words]
        said = subprocess.check_output([str(word) for word in command], text=True)
        require(output in said and bool(output) == bool(said), f"{words} on {build} said {said!r}")

    expect("", old, "a", 0, MILLION // 10)
    expect("", new, "a", 0, MILLION, "die")
    expect("", new, "a", 1, MILLION, "die")
    # It writes the header, and doubles both the log and the buckets.
    expect("", old, "a", 2, 3 * MILLION)
    expect("belongs to an unnamed input of the job \"a\"", new, "b", 0, MILLION)
    expect("Writer 1 is unfinished too", new, "a")
    expect("", old, "a", 0, MILLION)
    expect("its writer 1 took", new, "a")
    expect("", new, "a", 1, 2 * MILLION)
    for build in (new, old):
        expect(f"0 {MILLION} {MILLION} {MILLION}\n", build, "a")
    use(trial, new)
    trial.load("h1")
    trial.finish()
