"""Runs the case of each open bug, which is expected to fail. See docs/internals/testing.md."""

import argparse
import os
import queue
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

from tests.open_bugs.bugs import Bug, cases_on_disk, disagreements, open_bugs, write_pages
from tests.open_bugs.outcomes import Outcome, outcome_of, run_fails
from tests.support import share

# When the case ends, the kernel ends every process in these and removes the network.
UNSHARE = "unshare --net --mount --pid --mount-proc --kill-child".split()
OWN_MEMORY = "mount -t tmpfs -o huge=always,size=100% memory /dev/shm"
INSIDE = ["sh", "-c", f'ip link set lo up && {OWN_MEMORY} && ulimit -c 0 && "$@"; exit $?', "-"]
MOST_SECONDS = 120
MOST_SECONDS_IF_SLOW = 300


def why_skipped(bug: Bug, jobs: int) -> str:
    if os.geteuid() != 0:
        return "it needs root"
    available = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) / 2**20
    return f"it needs {bug.memory_gib} GiB of memory" if available / jobs < bug.memory_gib else ""


def run_case(bug: Bug, cores: list[int], arguments: argparse.Namespace) -> tuple[Outcome, str]:
    if reason := why_skipped(bug, arguments.jobs):
        return Outcome.SKIPPED, reason
    log = arguments.build / "open-bugs" / f"{bug.name}.log"
    log.parent.mkdir(exist_ok=True)
    command = [
        "timeout",
        "--signal=KILL",
        str(MOST_SECONDS_IF_SLOW if bug.is_slow else MOST_SECONDS),
        "taskset",
        "-c",
        ",".join(map(str, cores)),
        *UNSHARE,
        *INSIDE,
        sys.executable,
        "-B",
        "-u",
        "-m",
        f"tests.open_bugs.cases.{bug.module}",
        *["--control"] * arguments.control,
    ]
    with tempfile.TemporaryDirectory() as scratch, log.open("w") as output:
        os.chmod(scratch, 0o1777)  # Some cases act as another user.
        environment = {
            **os.environ,
            "TMPDIR": scratch,
            "PAGEPOOL_BUILD_DIR": str(arguments.build),
            "PYTHONPATH": f"{Path.cwd()}:{arguments.build}/python",
        }
        code = subprocess.run(
            command, env=environment, stdin=subprocess.DEVNULL, stdout=output, stderr=output
        ).returncode
    text = log.read_text(errors="replace")
    return outcome_of(code, text), (text.strip().splitlines() or ["no output"])[-1]


def run_all(bugs: list[Bug], arguments: argparse.Namespace) -> list[Outcome]:
    cores = sorted(os.sched_getaffinity(0))
    free: queue.Queue[list[int]] = queue.Queue()
    for job in range(arguments.jobs):
        free.put(cores[job::arguments.jobs] or cores)

    def run(bug: Bug) -> Outcome:
        own, started = free.get(), time.monotonic()
        outcome, line = run_case(bug, own, arguments)
        free.put(own)
        print(
            f"{outcome.value:10} {bug.name:44} {time.monotonic() - started:4.0f} s  {line[:150]}", flush=True
        )
        return outcome

    with ThreadPoolExecutor(arguments.jobs) as pool:
        return list(pool.map(run, bugs))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.open_bugs", description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="names of bugs, with wildcards")
    parser.add_argument("--build", type=lambda text: Path(text).resolve(), default="build")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--control", action="store_true", help="leave out each trigger, where a case can")
    parser.add_argument("--write-pages", action="store_true", help="only rewrite the known issues")
    share.declare(parser)
    arguments = parser.parse_args()
    bugs = open_bugs()
    if arguments.write_pages:
        write_pages(bugs)
        return 0
    if problems := disagreements(bugs, cases_on_disk()):
        sys.exit("\n".join(problems))
    chosen = [
        bug for bug in bugs if bug.has_case and any(fnmatch(bug.name, each) for each in arguments.patterns)
    ]
    outcomes = run_all(share.take(chosen, arguments), arguments)
    print(", ".join(f"{outcome.value}: {count}" for outcome, count in Counter(outcomes).most_common()))
    return int(run_fails(outcomes))


if __name__ == "__main__":
    sys.exit(main())
