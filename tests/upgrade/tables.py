"""Hash tables that release 0.5.0's library has filled, in part or wholly, under today's."""

import subprocess
from pathlib import Path

from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require
from tests.upgrade.builds import LIBRARY, ROOT
from tests.upgrade.stopped import kill_all_processes, start_all_from

MILLION = 1_000_000


def handed_to_todays_library(trial: Trial, new: Path) -> None:
    old = trial.site.build
    trial.start()
    programs = {old: trial.site.folder / "old_task", new: trial.site.folder / "new_task"}
    for build, flags in ((old, [f"-I{old}/include"]), (new, [f"-I{ROOT}/include", "-DNAMES_INPUT"])):
        subprocess.run(["gcc", "-O2", *flags, Path(__file__).with_name("table_task.c"), build / LIBRARY,
                        "-o", programs[build]], check=True)

    def expect(output: str, build: Path, *words: object, library: Path | None = None) -> None:
        command = ["env", f"LD_PRELOAD={(library or build) / LIBRARY}", programs[build], *words]
        done = subprocess.run([str(word) for word in command], stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True)
        said = done.stdout
        # 127 is the loader's status for a missing symbol.
        require(done.returncode == (127 if library else 0), f"{words} ended with {done.returncode}: {said!r}")
        require(output in said and bool(output) == bool(said), f"{words} on {build} said {said!r}")

    expect("", old, "begun", "create", 0, MILLION // 10)
    expect("", old, "begun", "create", 1, MILLION, "die")
    expect("", old, "begun", "create", 2, 3 * MILLION)
    expect("", old, "sealed", "create", 0, MILLION)
    expect(f"0 {MILLION} 0 0\n", old, "sealed", "create")
    kill_all_processes(trial.pool)
    start_all_from(trial, new)

    expect("pagepool_table_create", old, "begun", "create", library=new)
    for way in ("create", "any"):
        expect("from release 0.5.0", new, "begun", way)
    expect("", new, "begun", "adopt", 0, MILLION)
    expect("", new, "begun", "create", 1, 2 * MILLION)
    expect("writer 2 is unfinished, at position 3000000", new, "begun", "create")
    expect("", new, "begun", "adopt", 2, 3 * MILLION)
    expect(f"0 {MILLION} {MILLION} {MILLION}\n", new, "begun", "create")

    expect(f"0 {MILLION} 0 0\n", new, "sealed", "stored")
    expect("from release 0.5.0", new, "sealed", "any")
    expect("from release 0.5.0", new, "sealed", "create", 0, MILLION)
    trial.load("h1")
    trial.finish()
