"""Plants each bug of tests/sim/mutants in the simulator, and fails unless some seed shows it."""

import argparse
import os
import re
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

from tests.planting.edits import ROOT, changed_sources, edits_in
from tests.planting.rebuild import Rebuilder
from tests.support import share

FOLDER = ROOT / "tests/sim/mutants"
# The seed that last showed each. A change to a message changes what a seed does, but not its plan.
KNOWN_SEEDS = FOLDER / "seeds.txt"
SIMULATOR = "pagepool-sim"
# For those in FOLDER/scale, which break no promise but make the directory's table or store grow.
LARGE_SIMULATOR = "pagepool-sim-scale"
# For those in FOLDER/links, which give no wrong answer but schedule copies badly.
LINKS_SIMULATOR = "pagepool-sim-links"
# For those in FOLDER/overload, which give no wrong answer but let a load waste the pool.
OVERLOAD_SIMULATOR = "pagepool-sim-overload"
# For those in FOLDER/judging, which evict servers that have not failed.
JUDGING_SIMULATOR = "pagepool-sim-judging"
# For those in the folders of these parts, which a seed shows only by luck.
UNIT_TESTS = {part: f"{part}_test" for part in ("server", "directory", "client_core", "agent")}
# Its other tests start pools, so a busy machine could fail them.
UNTIMED_TESTS = {"agent_test": "SharingReads.*"}
# Seeds show these soon enough, so the simulator must catch them too.
ALSO_SIMULATED = ("directory/end-solo-unheard", "directory/merge-past-solo-survivor",
                  "server/finish-small-write-on-damage")
PROGRAMS = {"scale": LARGE_SIMULATOR, "links": LINKS_SIMULATOR, "overload": OVERLOAD_SIMULATOR,
            "judging": JUDGING_SIMULATOR, **UNIT_TESTS}
# Those of the quick tests, which the true code is known to pass.
QUICK_SEEDS = {JUDGING_SIMULATOR: 3, LINKS_SIMULATOR: 18, OVERLOAD_SIMULATOR: 9}
# The rarest bug shows in one seed of a few thousand, and any change to a message draws them all anew.
MOST_SEEDS = 1_000_000
# How many other seeds with the plan of the known one are tried, before any seed is.
RETELLINGS = 300


def mutants() -> dict[str, dict[str, str]]:
    """The changed sources of each."""
    patches = {str(patch.relative_to(FOLDER).with_suffix("")): patch for patch in FOLDER.rglob("*.patch")}
    patches |= {Path(name).name: patches[name] for name in ALSO_SIMULATED}
    return {name: changed_sources(name, edits_in(patches[name].read_text())) for name in sorted(patches)}


def first_failure(simulator: Path, first: int, seeds: int, *options: str) -> re.Match[str] | None:
    """The seed, and what it failed."""
    command = [str(simulator), f"--first={first}", f"--seeds={seeds}", "--most-failures=1", *options]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    failure = re.search(r"(?m)^seed (\d+) failed: (.*)", done.stdout)
    if not failure:
        done.check_returncode()
    return failure


def known_seeds() -> dict[str, int]:
    return {name: int(seed) for name, seed in map(str.split, KNOWN_SEEDS.read_text().splitlines())}


def is_caught_growing(name: str, mutated: Path) -> bool:
    command = [str(mutated), "--servers=32", "--hosts=50", "--days=3", f"--out={mutated}.json"]
    errors = subprocess.run(command, capture_output=True, text=True).stderr
    failure = re.search(r"scale_main.cpp.*`: (.*)", errors)
    print(f"caught {name}: {failure[1]}" if failure else f"MISSED {name}", flush=True)
    return failure is not None


def is_caught_by_a_test(name: str, mutated: Path, true: Path) -> bool:
    command = [str(mutated), "--gtest_fail_fast", f"--gtest_filter={UNTIMED_TESTS.get(mutated.name, '*')}"]
    done = subprocess.run(command, capture_output=True, errors="replace")
    # A test also fails by breaking one of the product's invariants, which ends its program.
    ending = r"\[ RUN      \] ([\w./]+)\n\Z" if "broken invariant" in done.stderr else "(?!)"
    failure = re.search(r"(?m)^\[  FAILED  \] ([\w./]+)", done.stdout) or re.search(ending, done.stdout)
    if not failure:
        print(f"MISSED {name}", flush=True)
        return False
    if subprocess.run([true, f"--gtest_filter={failure[1]}"], capture_output=True).returncode:
        print(f"MISSED {name}: {failure[1]} fails with no bug planted", flush=True)
        return False
    print(f"caught {name} by {failure[1]}", flush=True)
    return True


class Hunt:
    """Finds a seed that shows each mutant."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.seeds = known_seeds()
        # A search takes every core, so there is one at a time.
        self.searching = threading.Lock()

    def with_known_plan(self, name: str, mutated: Path) -> re.Match[str] | None:
        if name not in self.seeds:
            return None
        if mutated.name == SIMULATOR:
            return first_failure(mutated, self.seeds[name], RETELLINGS, "--jobs=1", "--retell")
        return first_failure(mutated, self.seeds[name], 1, "--jobs=1")

    def catches(self, name: str, mutated: Path) -> bool:
        if mutated.name == LARGE_SIMULATOR:
            return is_caught_growing(name, mutated)
        if mutated.name in UNIT_TESTS.values():
            return is_caught_by_a_test(name, mutated, self.arguments.build / mutated.name)
        failure = self.with_known_plan(name, mutated)
        how = "its known plan's seed" if failure else "seed"
        seeds = QUICK_SEEDS.get(mutated.name, self.arguments.seeds)
        if not failure:
            with self.searching:
                failure = first_failure(mutated, 1, seeds, f"--jobs={self.arguments.jobs}")
        if not failure:
            print(f"MISSED {name} in {seeds} seeds", flush=True)
            return False
        if first_failure(self.arguments.build / mutated.name, int(failure[1]), 1, "--jobs=1"):
            print(f"MISSED {name}: seed {failure[1]} fails with no bug planted", flush=True)
            return False
        self.seeds[name] = int(failure[1])
        check = re.sub(r"^\S*?(\w+)\.\w+:\d+: .*`:", r"\1:", failure[2])
        print(f"caught {name} at {how} {failure[1]}, by {check}", flush=True)
        return True


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.planting.mutants", description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="names of mutants, with wildcards")
    parser.add_argument("--build", type=lambda path: Path(path).resolve(), default="build",
                        help="where the simulator has been built")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seeds", type=int, default=MOST_SEEDS, help="how many a bug may survive")
    parser.add_argument("--record", action="store_true", help="keep the seeds, to be tried first next time")
    share.declare(parser)
    arguments = parser.parse_args()
    sources = mutants()
    names = [name for name in sources if any(fnmatch(name, pattern) for pattern in arguments.patterns)]
    if not names:
        parser.error("no mutant matches")
    names = share.take(names, arguments)

    rebuilder = Rebuilder(arguments.build, arguments.jobs)
    hunt = Hunt(arguments)

    def is_caught(name: str) -> bool:
        program = PROGRAMS.get(Path(name).parent.name, SIMULATOR)
        try:
            mutated = rebuilder.rebuild(program, sources[name], arguments.build / "mutated" / name)
        except subprocess.CalledProcessError:
            print(f"MISSED {name}: it does not build", flush=True)
            return False
        if not hunt.catches(name, mutated):
            return False
        mutated.unlink()  # Together they would take over 10 GB.
        return True

    with ThreadPoolExecutor(arguments.jobs) as pool:
        caught = sum(pool.map(is_caught, names))
    record = KNOWN_SEEDS if arguments.record else arguments.build / "mutated" / KNOWN_SEEDS.name
    record.write_text("".join(f"{name} {hunt.seeds[name]}\n" for name in sources if name in hunt.seeds))
    print(f"{caught} of {len(names)} mutants were caught")
    return 0 if caught == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())
