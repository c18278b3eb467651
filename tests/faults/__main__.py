"""Runs fault scenarios on real processes, each in namespaces of its own. See tests/faults/README.md."""

import argparse
import os
import shutil
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from functools import partial
from pathlib import Path

from tests.faults.harness.pool import Site
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import log
from tests.faults.scenarios import ALONE, SCENARIOS, Scenario
from tests.faults.soak import soak
from tests.support import share

# When the scenario ends, the kernel ends every process in these and removes the network.
UNSHARE = "unshare --map-root-user --net --pid --mount-proc --kill-child".split()
# Ten times what the longest scenario takes. Only one that is stuck meets it.
MOST_SECONDS = 700


def run_inside(scenario: Scenario, site: Site) -> int:
    """The last line printed is the verdict. The record is judged even if the scenario fails first."""
    trial = Trial(site)
    verdicts = []
    passed = True
    steps: list[Callable[[], str | None]] = [lambda: scenario(trial), trial.judge]
    for step in steps:
        try:
            verdicts.append(step())
        except Exception as error:
            log(traceback.format_exc())
            if passed and hasattr(trial, "pool"):
                log(f"status: {trial.pool.last_status}")
            verdicts.append(str(error))
            passed = False
    print("; ".join(filter(None, verdicts)))
    return 0 if passed else 1


def run_outside(name: str, arguments: argparse.Namespace) -> bool:
    folder = arguments.output / name
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    started = time.monotonic()
    command = [*UNSHARE, sys.executable, "-m", "tests.faults", *sys.argv[1:], f"--seed={arguments.seed}",
               f"--inside={name}"]
    with (folder / "scenario.log").open("w") as output:
        limit = MOST_SECONDS + (arguments.minutes * 120 if name == "soak" else 0)
        try:
            passed = subprocess.run(command, stdout=output, stderr=output, timeout=limit).returncode == 0
        except subprocess.TimeoutExpired:
            print(f"\nstill running after {limit:.0f} s", file=output)
            passed = False
    verdict = (folder / "scenario.log").read_text().splitlines()[-1]
    print(f"{'ok  ' if passed else 'FAIL'} {name:32} {time.monotonic() - started:4.0f} s  {verdict}",
          flush=True)
    shutil.rmtree(folder / "etcd", ignore_errors=True)
    for history in folder.glob("*.history") if passed else []:
        history.unlink()
    return passed


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.faults", description=__doc__,
                                     epilog="Scenarios: " + ", ".join(SCENARIOS))
    parser.add_argument("patterns", nargs="*", default=["*"],
                        help="names of scenarios, with wildcards, or `soak`")
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--output", type=Path,
                        help="where logs and failed histories stay; BUILD/fault-runs by default")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--minutes", type=float, default=30, help="of the soak")
    share.declare(parser)
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    arguments.build = arguments.build.resolve()
    arguments.output = (arguments.output or arguments.build / "fault-runs").resolve()
    for pattern in arguments.patterns:
        if pattern != "soak" and not any(fnmatch(name, pattern) for name in SCENARIOS):
            parser.error(f"no scenario matches {pattern!r}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    scenarios = dict(SCENARIOS)
    if "soak" in arguments.patterns:
        scenarios["soak"] = partial(soak, minutes=arguments.minutes, seed=arguments.seed)
        print(f"The soak's seed is {arguments.seed}.", flush=True)
    if arguments.inside:
        site = Site(arguments.build, arguments.output / arguments.inside)
        return run_inside(scenarios[arguments.inside], site)
    names = [name for name in scenarios if any(fnmatch(name, pattern) for pattern in arguments.patterns)]
    names = share.take(names, arguments)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        together = [name for name in names if name not in ALONE]
        results = list(pool.map(lambda name: run_outside(name, arguments), together))
    results += [run_outside(name, arguments) for name in names if name in ALONE]
    print(f"{sum(results)} of {len(results)} passed. Logs: {arguments.output}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
