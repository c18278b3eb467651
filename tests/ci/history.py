"""Keeps the results of each run. As a program, it counts each job's failures over this machine's runs."""

import argparse
import csv
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

from tests.ci.jobs import CACHE, FAILURES, Job, Kind, Result, Verdict

RUNS = CACHE / "runs"
TIMES = Path(__file__).with_name("times.txt")
# The order of shorter jobs makes no difference, so the file leaves them out.
LEAST_SECONDS = 4
# For a scenario, whose bursts take far more than its average.
MOST_BUSY_CORES = 2.2
CORES_WHEN_BUSY = 8


def record(results: list[Result], label: str) -> Path:
    RUNS.mkdir(parents=True, exist_ok=True)
    path = RUNS / f"{time.strftime('%Y%m%d-%H%M%S')}-{label}.csv"
    with path.open("w", newline="") as file:
        table = csv.writer(file)
        table.writerow(["job", "verdict", "began", "seconds", "cores", "cpu_seconds", "stolen_seconds"])
        table.writerows([each.job.name, each.verdict.value, f"{each.began:.1f}", f"{each.seconds:.2f}",
                         each.cores, f"{each.cpu_seconds:.2f}", f"{each.stolen_seconds:.2f}"]
                        for each in results)
    return path


def known_times() -> dict[str, tuple[float, float]]:
    """Each job's seconds, and how many cores it kept busy."""
    rows = (line.split(maxsplit=2) for line in TIMES.read_text().splitlines())
    return {name: (float(seconds), float(busy)) for seconds, busy, name in rows}


def with_times(jobs: list[Job]) -> list[Job]:
    times = known_times()

    def timed(job: Job) -> Job:
        seconds, busy = times.get(job.name) or times.get(f"plain/{job.title}") or (job.seconds, 0)
        is_busy = job.kind == Kind.SCENARIO and busy > MOST_BUSY_CORES
        return replace(job, seconds=seconds, cores=max(job.cores, CORES_WHEN_BUSY) if is_busy else job.cores)

    return list(map(timed, jobs))


def rows_of(run: Path) -> list[dict[str, str]]:
    with run.open(newline="") as file:
        return list(csv.DictReader(file))


def write_times(runs: list[Path]) -> None:
    """A job that did not pass in any of them keeps its line. One that none of them has loses it."""
    rows = [row for run in runs for row in rows_of(run) if not row["job"].startswith("make/")]
    names = {row["job"] for row in rows}
    times = {name: known for name, known in known_times().items() if name in names}
    for row in (row for row in rows if row["verdict"] == Verdict.PASSED.value):
        times[row["job"]] = float(row["seconds"]), float(row["cpu_seconds"]) / max(float(row["seconds"]), 1)
    TIMES.write_text("".join(f"{seconds:3.0f} {busy:4.1f} {name}\n"
                             for name, (seconds, busy) in sorted(times.items()) if seconds >= LEAST_SECONDS))


def print_census(runs: list[Path]) -> None:
    rows = [row for run in runs for row in rows_of(run) if row["verdict"] != Verdict.REMEMBERED.value]
    counts = Counter(row["job"] for row in rows)
    failures = Counter(row["job"] for row in rows if Verdict(row["verdict"]) in FAILURES)
    for name, count in failures.most_common():
        print(f"{count:3} of {counts[name]:3} failed: {name}")
    print(f"{failures.total()} of {len(rows)} jobs failed, in {len(runs)} runs.")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tests.ci.history", description=__doc__)
    parser.add_argument("runs", nargs="*", type=Path, help=f"all in {RUNS} by default")
    parser.add_argument("--write-times", action="store_true", help="write times.txt from the runs instead")
    arguments = parser.parse_args()
    (write_times if arguments.write_times else print_census)(arguments.runs or sorted(RUNS.glob("*.csv")))


if __name__ == "__main__":
    main()
