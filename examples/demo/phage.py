"""Lambda phage under background load, while a server is drained."""

import signal
import time
from typing import Any

from .assembly import Assembler
from .pool import Pool
from .programs import Workshop, say

LOAD = ("--region", "load", "--hosts", 20, "--rate", 10_000, "--filled")
# The job is a tenth of a second's work. This stretches it over the drain.
SLOWLY = ("--chunks-per-worker", 45, "--rest-ms", 250)


def describe(report: dict[str, Any]) -> str:
    return (f"reads {report['reads']['p99_us']:.0f} us, "
            f"writes {report['writes']['p99_us']:.0f} us "
            f"({report['completed']} accesses, {report['failed']} failed, "
            f"{report['wrong']} wrong)")


def demonstrate(workshop: Workshop) -> None:
    reads = [workshop.example("bowtie2-examples", f"reads_{mate}.fq.gz")
             for mate in (1, 2)]
    assembler = Assembler(workshop, reads, workers=4)

    say("Starting a pool of 4 servers, and filling 256 MiB for other jobs")
    with Pool(workshop, servers=4) as pool:
        pool.run("region", "create", "load", "--size", "256MiB")
        pool.run("bench", "--region", "load", "--fill-only")

        say("Assembling in the pool, under 10,000 other accesses a second")
        with assembler.on(pool, *SLOWLY) as progress:
            with pool.load(*LOAD) as before:
                time.sleep(2)
            say(f"Draining s0, which holds {pool.server('s0')['copies']} "
                "copies of pages")
            with pool.load(*LOAD) as during:
                pool.run("drain", "s0", "--rate", "50MB/s", "--wait")
            with pool.load(*LOAD) as after:
                say(f"Stopping s0, which holds {pool.server('s0')['copies']}")
                pool.signal("s0", signal.SIGTERM)
                progress.require_counting("s0 was stopped")
                progress.wait_for(r"assembled in (\S+)")

    say(f"p99 before the drain: {describe(before)}")
    say(f"p99 during the drain: {describe(during)}")
    say(f"p99 after the drain:  {describe(after)}")
