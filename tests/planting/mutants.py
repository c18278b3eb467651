"""Plants each bug of tests/sim/mutants in the simulator, and fails unless some seed shows it."""

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

from tests.planting.edits import ROOT, changed_sources, edits_in
from tests.planting.rebuild import Rebuilder
from tests.support import share

FOLDER = ROOT / "tests/sim/mutants"
SIMULATOR = "pagepool-sim"
# For those in FOLDER/scale, which break no promise but make the directory's table or store grow.
LARGE_SIMULATOR = "pagepool-sim-scale"
# For those in FOLDER/links, which give no wrong answer but schedule copies badly.
LINKS_SIMULATOR = "pagepool-sim-links"
PROGRAMS = {"scale": LARGE_SIMULATOR, "links": LINKS_SIMULATOR}
# Those of the quick test, which the true code is known to pass.
LINKS_SEEDS = 12
# The rarest bug shows in one seed of a few thousand, and any change to a message draws them all anew.
MOST_SEEDS = 1_000_000


def mutants() -> dict[str, dict[str, str]]:
    """The changed sources of each."""
    patches = {str(patch.relative_to(FOLDER).with_suffix("")): patch for patch in FOLDER.rglob("*.patch")}
    return {name: changed_sources(name, edits_in(patches[name].read_text())) for name in sorted(patches)}


def first_failure(simulator: Path, first: int, seeds: int, jobs: int) -> re.Match[str] | None:
    """The seed, and what it failed."""
    command = [str(simulator), f"--first={first}", f"--seeds={seeds}", f"--jobs={jobs}", "--most-failures=1"]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    failure = re.search(r"(?m)^seed (\d+) failed: (.*)", done.stdout)
    if not failure:
        done.check_returncode()
    return failure


def is_caught_growing(name: str, mutated: Path) -> bool:
    command = [str(mutated), "--servers=32", "--hosts=50", "--days=3", f"--out={mutated}.json"]
    errors = subprocess.run(command, capture_output=True, text=True).stderr
    failure = re.search(r"scale_main.cpp.*`: (.*)", errors)
    print(f"caught {name}: {failure[1]}" if failure else f"MISSED {name}", flush=True)
    return failure is not None


def is_caught(name: str, mutated: Path, arguments: argparse.Namespace) -> bool:
    if mutated.name == LARGE_SIMULATOR:
        return is_caught_growing(name, mutated)
    seeds = LINKS_SEEDS if mutated.name == LINKS_SIMULATOR else arguments.seeds
    failure = first_failure(mutated, 1, seeds, arguments.jobs)
    if not failure:
        print(f"MISSED {name} in {seeds} seeds", flush=True)
        return False
    if first_failure(arguments.build / mutated.name, int(failure[1]), 1, 1):
        print(f"MISSED {name}: seed {failure[1]} fails with no bug planted", flush=True)
        return False
    check = re.sub(r"^\S*?(\w+)\.\w+:\d+: .*`:", r"\1:", failure[2])
    print(f"caught {name} at seed {failure[1]}, by {check}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.planting.mutants", description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="names of mutants, with wildcards")
    parser.add_argument("--build", type=lambda path: Path(path).resolve(), default="build",
                        help="where the simulator has been built")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seeds", type=int, default=MOST_SEEDS, help="how many a bug may survive")
    share.declare(parser)
    arguments = parser.parse_args()
    sources = mutants()
    names = [name for name in sources if any(fnmatch(name, pattern) for pattern in arguments.patterns)]
    if not names:
        parser.error("no mutant matches")
    names = share.take(names, arguments)

    rebuilder = Rebuilder(arguments.build)

    def build(name: str) -> Path:
        program = PROGRAMS.get(Path(name).parent.name, SIMULATOR)
        return rebuilder.rebuild(program, sources[name], arguments.build / "mutated" / name)

    with ThreadPoolExecutor(arguments.jobs) as pool:
        simulators = list(pool.map(build, names))
    caught = sum(is_caught(name, simulator, arguments) for name, simulator in zip(names, simulators))
    print(f"{caught} of {len(names)} mutants were caught")
    return 0 if caught == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())
