"""Lints a change, runs the tests that it changes, and then those that it affects until the time is up."""

import argparse
import os
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from fnmatch import fnmatch
from functools import cache
from pathlib import Path

from tests.ci import catalog, history, report
from tests.ci.changes import Changes, definitions
from tests.ci.jobs import ROOT, Job, Kind, Result, Verdict
from tests.ci.scheduler import Queue, make
from tests.support.reports import reports_in

# The folders of `tests` that a change affects, by the first of these that its path begins with.
SUITES = {
    "src/agent/": ["agent", "sim"],
    "src/bench/": ["bench"],
    "src/cli/agent/": ["agent"],
    "src/cli/": ["cli", "operations"],
    "src/client/checkpoint/": ["checkpoint"],
    "src/client/table/": ["table", "interfaces"],
    "src/client/": ["client", "memory", "interfaces"],
    "src/client_core/": ["client_core", "client", "sim"],
    "src/directory/": ["directory", "operations", "sim"],
    "src/protocol/": ["protocol", "client", "sim"],
    "src/runtime/": ["runtime", "client"],
    "src/server/": ["server", "client", "sim"],
    "src/service/etcd/": ["etcd"],
    "src/service/": ["service"],
    "src/base/": ["protocol", "client"],
    "include/": ["client", "interfaces"],
    "bindings/": ["interfaces"],
    "examples/": ["assembler", "interfaces"],
    "tests/support/": ["cli", "client"],
}
# They take seconds, and fail when a planted bug or a list no longer fits the code.
ALWAYS = ["planting", "open_bugs"]
# A change to one of these also runs the scenarios that are among the sanitized tests.
CORE = ("src/server/", "src/client_core/", "src/directory/", "src/runtime/", "src/protocol/")
SEEDS = 200
# Only a test that usually takes less is starved, so that one which reaches the limit has hung.
MOST_USUAL_SECONDS = 12
MOST_STARVED_SECONDS = 100
BUSY_LOOPS = 2
# The loops are in the test's session, and Linux shares a core between sessions. So daemons start quickly.
STARVE = ["sh", "-c", "while :; do :; done & " * BUSY_LOOPS + 'exec "$@"', "-"]
# In a test's text, these mean that it races the clock.
SHORT_DEADLINE = re.compile(r"\b\d+[mu]s\b|milliseconds|SIGSTOP")


def suites_for(files: set[str]) -> list[str]:
    suites = {Path(file).parts[1] for file in files if file.startswith("tests/") and not file.endswith(".md")}
    for file in (file for file in files if not file.endswith(".md")):
        suites.update(next((names for prefix, names in SUITES.items() if file.startswith(prefix)), []))
        suites.update(["faults"] if file.startswith(CORE) else [])
    return sorted(suites.union(ALWAYS) & {file.parent.name for file in ROOT.glob("tests/*/CMakeLists.txt")})


def suites_in(tree: str, suites: list[str], changes: Changes) -> list[str]:
    """A sanitized build of an untimed suite is dear, so it is made only for a changed test."""
    def is_untimed(suite: str) -> bool:
        return suite in ALWAYS or suite in catalog.from_makefile("UNTIMED").strip("^()$").split("|")

    def has_changed_test(suite: str) -> bool:
        return any(fnmatch(file, f"tests/{suite}/*_test.cpp") for file in changes.files)

    return [suite for suite in suites if tree == "plain" or not is_untimed(suite)
            or (tree == "asan" and has_changed_test(suite))]


def build(tree: str, suites: list[str], cores: int) -> Job:
    targets = ["pagepool", *(f"tests/{suite}/all" for suite in suites)]
    if tree == "plain":
        targets += ["bindings/all", "fault_tools"]
    if "interfaces" in suites:
        targets += ["examples/all", "deploy/packaging/all"] if tree == "plain" else ["assemble"]
    return make(cores, "some" + catalog.TREES[tree], "TARGETS=" + " ".join(targets))


def starved(job: Job) -> Job:
    return replace(job, group="starved", command=[*STARVE, *job.command], cores=1,
                   most_seconds=MOST_STARVED_SECONDS)


def forgive_starved(result: Result) -> Result:
    """A starved test may miss a deadline. It may not hang, or trip a sanitizer."""
    if result.job.group == "starved" and result.verdict == Verdict.FAILED and not reports_in([result.log]):
        return replace(result, verdict=Verdict.WARNING)
    return result


def candidates(suites: list[str], changes: Changes) -> Iterator[Job]:
    for tree in ("asan", "tsan", "plain"):
        jobs = [job for suite in suites_in(tree, suites, changes) for job in catalog.tests(tree, suite)]
        for job in history.with_times(jobs):
            if tree == "asan" and job.kind == Kind.TIMED and job.symbol and job.seconds <= MOST_USUAL_SECONDS:
                yield starved(job)
            # A developer's few cores cannot spare CI's margin, except for tests that keep a load running.
            is_light = job.kind == Kind.TIMED and job.symbol and job.directory.name != "operations"
            yield replace(job, cores=2) if is_light else job
    if "sim" in suites:
        yield from catalog.seeds(1, SEEDS)
    others = history.with_times([*catalog.scenarios(), *catalog.bug_cases(), *catalog.models()])
    yield from (job for job in others if job.source in changes.files)


@cache
def racing_tests(file: str) -> set[str]:
    text = (ROOT / file).read_text()
    return {test for test, line in zip(definitions(text), text.splitlines()) if SHORT_DEADLINE.search(line)}


def plan(jobs: list[Job], changes: Changes) -> tuple[list[Job], list[Job]]:
    """What must run, and what runs while there is time."""
    def is_required(job: Job) -> bool:
        is_simulation = job.directory.match("sim/unit")
        is_quick = job.kind == Kind.UNTIMED and job.group in ("plain", "sim") and not is_simulation
        return is_quick or changes.include(job)

    def nearness(job: Job) -> tuple[int, bool, int, float]:
        is_in_changed_file, commits = job.source in changes.files, changes.companions[job.source]
        if job.group == "starved":
            turn = 0 if job.source and job.symbol in racing_tests(job.source) else 5
        else:
            turn = {"asan": 2, "plain": 4}.get(job.group, 1) + (0 if is_in_changed_file or commits else 2)
        return turn, not is_in_changed_file, -commits, job.seconds

    required = sorted(filter(is_required, jobs), key=lambda job: (not changes.include(job), -job.seconds))
    return required, sorted((job for job in jobs if not is_required(job)), key=nearness)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.ci.premerge", description=__doc__)
    parser.add_argument("--since", default="main", help="the branch that the change is for")
    parser.add_argument("--seconds", type=float, default=240, help="after which no affected test starts")
    parser.add_argument("--jobs", type=int, help="the cores to use")
    parser.add_argument("--only-build", action="store_true", help="and lint")
    arguments = parser.parse_args()
    base = subprocess.check_output(["git", "merge-base", arguments.since, "HEAD"], text=True).strip()
    changes = Changes(base)
    suites = suites_for(changes.files)
    cores = sorted(os.sched_getaffinity(0))[:arguments.jobs]
    queue = Queue(cores, catalog.build_of("plain") / "premerge",
                  lambda result: report.show(forgive_starved(result)))
    print(f"Building what these suites need: {' '.join(suites)}.", flush=True)
    trees = {tree: suites_in(tree, suites, changes) for tree in catalog.TREES}
    queue.run([make(len(cores), "lint", f"SINCE={base}"),
               *(build(tree, needed, len(cores)) for tree, needed in trees.items() if needed)])
    if not arguments.only_build and not any(result.failed for result in queue.results):
        required, affected = plan(list(candidates(suites, changes)), changes)
        end = queue.now() + arguments.seconds
        names = {job.name for job in required}
        queue.run(required + affected, lambda job: job.name in names or queue.now() + job.seconds < end)
        done = {result.job.name for result in queue.results}
        left = Counter(job.group for job in affected if job.name not in done)
        print("Affected, and left to CI:", ", ".join(f"{n} {group}" for group, n in left.items()) or "none")
    return report.conclude(queue.results, f"{queue.now():.0f} s in all.")


if __name__ == "__main__":
    sys.exit(main())
