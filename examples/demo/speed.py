"""E. coli in local memory, in the pool, and in the pool through an agent."""

import filecmp
import re
import statistics
import time
from contextlib import ExitStack

from .ecoli import SERVERS, WORKERS, describe, simulate_reads
from .pool import Pool
from .programs import Failure, Workshop, say, started

REPEATS = 3


def time_job(*command: object) -> float:
    """From the start of the process to its end."""
    start = time.monotonic()
    with started(*command) as job:
        messages = job.communicate()[1]
    if job.returncode != 0:
        raise Failure(messages)
    seconds = time.monotonic() - start
    phases = re.findall(r"(counted|walked) in (\S+)", messages)
    say(f"    {seconds:.2f} s: " + ", ".join(map(" in ".join, phases)))
    return seconds


def demonstrate(workshop: Workshop) -> None:
    command = [workshop.build / "assemble", simulate_reads(workshop),
               "--workers", WORKERS, "--output"]
    expected, contigs = (workshop.scratch / name for name in ("a.fa", "b.fa"))
    runs: dict[str, list[float]] = {"local": [], "pool": [], "agent": []}
    with Pool(workshop, SERVERS) as pool:
        for _ in range(REPEATS):
            runs["local"].append(time_job(*command, expected, "--local"))
            for name in ("pool", "agent"):
                with ExitStack() as stack:
                    if name == "agent":
                        stack.enter_context(pool.agent())
                    runs[name].append(
                        time_job(*command, contigs, "--config", pool.config))
                if not filecmp.cmp(expected, contigs, shallow=False):
                    raise Failure("the contigs differ")
    workshop.save("ecoli-speed.json", runs)
    for name, seconds in runs.items():
        ratio = statistics.median(seconds) / statistics.median(runs["local"])
        say(f"{name}: {describe(seconds)}, {ratio:.2f} times local")
