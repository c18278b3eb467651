"""Upgrades real pools from earlier commits to the working tree, in the harness of tests/faults."""

import argparse
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from tests.faults.__main__ import MOST_SECONDS, UNSHARE, run_inside
from tests.faults.harness.pool import Site
from tests.faults.planted import build_with
from tests.planting.rebuild import Rebuilder
from tests.upgrade import commands, from_0_1_0, rolling, stopped, tables
from tests.upgrade.builds import (RELEASE_0_1_0, RELEASE_0_3_0, RELEASE_0_4_0, RELEASE_0_5_0, RELEASE_0_6_0,
                                  base_commit, build_of)
from tests.upgrade.planted import BUG

CORES_A_TRIAL = 8
# Each scenario, and the commit whose programs its pool starts with.
SCENARIOS = {
    "with_no_failed_access": (rolling.with_no_failed_access, base_commit()),
    "through_faults": (rolling.through_faults, base_commit()),
    "with_its_memory": (rolling.with_its_memory, base_commit()),
    "cancel_a_stop": (commands.cancel_a_stop_with_losses, base_commit()),
    "shared_table": (tables.handed_to_todays_library, RELEASE_0_5_0),
    "parked_by_0_6_0": (stopped.parked_files_open, RELEASE_0_6_0),
    "memory_of_0_6_0": (stopped.memory_files_open, RELEASE_0_6_0),
    "parked_by_0_5_0": (stopped.parked_files_open, RELEASE_0_5_0),
    "memory_of_0_5_0": (stopped.memory_files_open, RELEASE_0_5_0),
    "parked_by_0_4_0": (stopped.parked_files_open, RELEASE_0_4_0),
    "memory_of_0_4_0": (stopped.memory_files_open, RELEASE_0_4_0),
    "stored_by_0_3_0": (stopped.store_and_checkpoint_open, RELEASE_0_3_0),
    "get_and_put": (from_0_1_0.get_and_put, RELEASE_0_1_0),
    "old_store_opens": (stopped.old_store_opens, RELEASE_0_1_0),
}


def passes(name: str, folder: Path, planted: Path | None) -> bool:
    """With `planted`, the pool is upgraded to that build, and must show its bug."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    command = [*UNSHARE, sys.executable, "-m", "tests.upgrade", *sys.argv[1:], f"--inside={name}",
               f"--folder={folder}", *([f"--to={planted}"] if planted else [])]
    with (folder / "scenario.log").open("w") as output:
        done = subprocess.run(command, stdout=output, stderr=output, timeout=MOST_SECONDS)
    verdict = (folder / "scenario.log").read_text().splitlines()[-1]
    good = BUG.symptom in verdict if planted else done.returncode == 0
    print(f"{'ok  ' if good else 'FAIL'} {folder.name:24} {verdict}", flush=True)
    shutil.rmtree(folder / "etcd", ignore_errors=True)
    return good


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.upgrade", description=__doc__)
    parser.add_argument("--only", choices=SCENARIOS)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="the cores to use")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    parser.add_argument("--folder", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("--to", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    build = arguments.build.resolve()
    runs = build / "upgrade-runs"
    if arguments.inside:
        scenario, commit = SCENARIOS[arguments.inside]
        site = Site(build_of(commit, build), arguments.folder)
        return run_inside(partial(scenario, new=arguments.to or build), site)
    names = [arguments.only] if arguments.only else list(SCENARIOS)
    for name in names:
        build_of(SCENARIOS[name][1], build, arguments.jobs)
    trials: list[tuple[str, Path, Path | None]] = [(name, runs / name, None) for name in names]
    if BUG.scenario in names:
        trials.append((BUG.scenario, runs / BUG.name, build_with(BUG, Rebuilder(build))))
    with ThreadPoolExecutor(max(1, arguments.jobs // CORES_A_TRIAL)) as pool:
        results = list(pool.map(passes, *zip(*trials)))
    print(f"{sum(results)} of {len(results)} passed. Logs: {runs}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
