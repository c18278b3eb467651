"""Upgrades real pools from earlier commits to the working tree, in the harness of tests/faults."""

import argparse
import os
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path

from tests.faults.__main__ import MOST_SECONDS, UNSHARE, run_inside
from tests.faults.harness.pool import Site
from tests.upgrade import from_0_1_0, rolling
from tests.upgrade.builds import RELEASE_0_1_0, base_commit, build_of

# Each scenario, and the commit whose programs its pool starts with.
SCENARIOS = {
    "one_process_at_a_time": (rolling.one_process_at_a_time, base_commit()),
    "get_and_put": (from_0_1_0.get_and_put, RELEASE_0_1_0),
    "old_store_opens": (from_0_1_0.old_store_opens, RELEASE_0_1_0),
}


def passes(name: str, folder: Path) -> bool:
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    command = [*UNSHARE, sys.executable, "-m", "tests.upgrade", *sys.argv[1:], f"--inside={name}"]
    with (folder / "scenario.log").open("w") as output:
        done = subprocess.run(command, stdout=output, stderr=output, timeout=MOST_SECONDS)
    verdict = (folder / "scenario.log").read_text().splitlines()[-1]
    print(f"{'FAIL' if done.returncode else 'ok  '} {name:24} {verdict}", flush=True)
    shutil.rmtree(folder / "etcd", ignore_errors=True)
    return done.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.upgrade", description=__doc__)
    parser.add_argument("--only", choices=SCENARIOS)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="of the compiler")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    build = arguments.build.resolve()
    runs = build / "upgrade-runs"
    if arguments.inside:
        scenario, commit = SCENARIOS[arguments.inside]
        site = Site(build_of(commit, build), runs / arguments.inside)
        return run_inside(partial(scenario, new=build), site)
    names = [arguments.only] if arguments.only else list(SCENARIOS)
    for name in names:
        build_of(SCENARIOS[name][1], build, arguments.jobs)
    results = [passes(name, runs / name) for name in names]
    print(f"{sum(results)} of {len(results)} passed. Logs: {runs}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
