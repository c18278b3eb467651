"""Builds everything, and runs every check from one queue. docs/internals/testing.md describes it."""

import argparse
import os
import subprocess
import sys
from dataclasses import replace
from fnmatch import fnmatch
from itertools import product

from tests.ci import catalog, history, report
from tests.ci.changes import Changes
from tests.ci.jobs import ROOT, Job, Kind
from tests.ci.scheduler import Queue, make
from tests.support import share

# Each ends before the next begins. Untimed work slows timed jobs even from other cores, which may be
# threads of the same ones. And scenarios need a quiet disk, to which some tests write much.
STAGES = [Kind.UNTIMED, Kind.TIMED, Kind.SCENARIO, Kind.ALONE]
# Stolen cores fail scenarios, which may be spread out for that until a run is this old.
PATIENCE_SECONDS = 78 * 60


def builds(cores: int, arguments: argparse.Namespace) -> list[Job]:
    return [make(cores, "all", "planted", f"SEED={arguments.seed}", f"PERCENT={arguments.percent}"),
            make(cores, "all-asan"), make(cores, "all-tsan", "fuzzers"), make(cores, "newer-etcd", "earlier")]


def checks(arguments: argparse.Namespace) -> list[Job]:
    seed, percent = arguments.seed, arguments.percent
    plain = catalog.tests("plain")
    whole = [*(job for job in plain if job.kind == Kind.UNTIMED), catalog.binary_interface(),
             catalog.mutants("--seed", seed, "--percent", percent), *catalog.fuzzers(seed, percent * 500),
             *catalog.seeds(seed, percent * 200)]
    long_lists = [[job for job in plain if job.kind != Kind.UNTIMED], catalog.tests("asan"),
                  catalog.tests("tsan"), list(catalog.with_newer_etcd(plain)), catalog.scenarios(),
                  catalog.planted_bugs(), catalog.upgrades(), catalog.bug_cases(), list(catalog.models())]
    if not all(long_lists):
        raise ValueError("a list of checks is empty")
    return whole + [job for jobs in long_lists for job in share.take(jobs, arguments)]


def in_order(jobs: list[Job], changes: Changes) -> list[Job]:
    """A job that holds no cores delays no other, so it leads its stage."""
    return sorted(jobs, key=lambda job: (STAGES.index(job.kind), job.cores > 0, not changes.include(job),
                                         -job.seconds))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.ci", description=__doc__)
    parser.add_argument("patterns", nargs="*", help="run only these jobs, with wildcards, and build nothing")
    parser.add_argument("--list", action="store_true", help="only print the jobs, in their order")
    parser.add_argument("--repeat", type=int, default=1, help="run the queue this many times")
    parser.add_argument("--jobs", type=int, help="the cores to use")
    share.declare(parser)
    return parser.parse_args()


def chosen(arguments: argparse.Namespace) -> list[Job]:
    base = subprocess.check_output(["git", "log", "-1", "--format=%H", history.TIMES], cwd=ROOT, text=True)
    jobs = [job for job in history.with_times(checks(arguments))
            if any(job.name == each or fnmatch(job.name, each) for each in arguments.patterns or ["*"])]
    if not jobs:
        sys.exit("No job matches. --list prints them.")
    return in_order(jobs, Changes(base.strip() or "HEAD"))


def main() -> int:
    arguments = parse_arguments()
    if arguments.list:
        print(*(f"{job.kind.name.lower():8} {job.cores} {job.name}" for job in chosen(arguments)), sep="\n")
        return 0
    cores = sorted(os.sched_getaffinity(0))[:arguments.jobs]
    queue = Queue(cores, catalog.build_of("plain") / "ci", report.show)
    # It has the shortest steps, so it fills the gaps that the builds leave.
    lint = make(len(cores), "lint")
    lint = replace(lint, command=["nice", "-n", "19", *lint.command])
    if not arguments.patterns:
        queue.run([*builds(len(cores), arguments), lint])
    if not any(result.failed for result in queue.results if result.job != lint):
        jobs = chosen(arguments)
        for _, stage in product(range(arguments.repeat), STAGES):
            os.sync()  # Or etcd's first commits would wait behind what the last stage has written.
            queue.run((job for job in jobs if job.kind == stage),
                      patience=PATIENCE_SECONDS - queue.now() if stage == Kind.SCENARIO else 0)
    print(f"Each job's time and result: {history.record(queue.results, f'seed-{arguments.seed}')}")
    return report.conclude(queue.results, f"Seed {arguments.seed}, {arguments.percent}% of the long lists, "
                                          f"{queue.now():.0f} s in all.")


if __name__ == "__main__":
    sys.exit(main())
