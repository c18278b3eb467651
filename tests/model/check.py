#!/usr/bin/python3
"""Runs the Spin searches in checks.toml, and fails unless each ends as that file says."""

import argparse
import operator
import os
import re
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
MEGABYTES_A_SEARCH = 3000


@dataclass(frozen=True)
class Search:
    name: str
    model: str
    macros: list[str]
    expected: str


def searches() -> Iterator[Search]:
    for name, entry in tomllib.loads((HERE / "checks.toml").read_text()).items():
        bounds = [f"-D{bound}={value}" for bound, value in entry["bounds"].items()]
        yield Search(name, entry["model"], bounds, "holds")
        for group, expected in (("needs", "violated"), ("redundant", "holds")):
            for rule in entry.get(group, []):
                macros = bounds + [f"-DWITHOUT_{part}" for part in rule.split("+")]
                yield Search(f"{name}-without-{rule.lower()}", entry["model"], macros, expected)


def outcome_of(report: str) -> str:
    """pan exits with 0 whatever it finds, and says `errors: 0` of a search that it cut short."""
    if "assertion violated" in report.split("(Spin Version")[0]:
        return "incomplete" if "invalid array index" in report else "violated"
    cut_short = re.search("Search not completed|search depth too small|out of memory|MEMLIM", report)
    return "holds" if "errors: 0" in report and not cut_short else "incomplete"


def run(search: Search, output: Path) -> bool:
    folder = output / search.name
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(HERE, folder, ignore=shutil.ignore_patterns("*.md", "*.py", "*.toml", "__pycache__"))

    def call(*command: str) -> str:
        return subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    call("spin", *search.macros, "-a", search.model)
    # A counterexample takes less time to find than the search takes to optimise, and -O2 repays no search.
    level = "-O1" if search.expected == "holds" else "-O0"
    call("cc", level, "-w", "-DSAFETY", "-DNOREDUCE", f"-DMEMLIM={MEGABYTES_A_SEARCH}", "-o", "pan", "pan.c")
    report = call("./pan", "-n", "-w24")
    (folder / "report.txt").write_text(report)
    outcome = outcome_of(report)
    if outcome == "violated":
        (folder / "counterexample.txt").write_text(call("./pan", "-r", "-v"))
    states = re.search(r"(\S+) states, stored", report)
    good = outcome == search.expected
    count = states[1] if states else "?"
    print(f"{'ok  ' if good else 'FAIL'} {search.name:58} {outcome:10} {count:>9} states", flush=True)
    return good


def main() -> int:
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    jobs = max(1, min(len(os.sched_getaffinity(0)), memory // MEGABYTES_A_SEARCH, 8))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="run only searches with this in their name")
    parser.add_argument("--exactly", action="store_true", help="the pattern is a whole name")
    parser.add_argument("--output", type=Path, default=HERE.parents[1] / "build/model")
    parser.add_argument("--jobs", type=int, default=jobs)
    arguments = parser.parse_args()
    matches = operator.eq if arguments.exactly else operator.contains
    chosen = [search for search in searches() if matches(search.name, arguments.pattern)]
    if not chosen:
        parser.error(f"no search has {arguments.pattern!r} in its name")
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(lambda search: run(search, arguments.output), chosen))
    print(f"{sum(results)} of {len(results)} as expected. Reports and counterexamples: {arguments.output}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
