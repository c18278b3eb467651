"""Runs a pool at full load with no fault. It must evict nobody."""

import argparse
import time

from harness import load, program, rack
from harness.program import Figures
from harness.testbed import LOOPBACK, Testbed

PAGES = 1_000_000


def measure(arguments: argparse.Namespace) -> Figures:
    with Testbed(program.pages(arguments, PAGES), arguments.set, arguments.link).pool() as pool:
        with load.under_load(pool, {"hosts": 400, "depth": 4, "slice": "1s"}) as traffic:
            time.sleep(arguments.seconds)
            report = traffic.stop().report
        kept = {key: report[key] for key in ("duration_s", "accesses_per_s", "reads", "writes", "statuses")}
        longest_us = max(report[kind]["max_us"] for kind in ("reads", "writes"))
        return {"evictions": pool.status()["evictions"], "longest_wait_ms": longest_us / 1000, **kept}


if __name__ == "__main__":
    parser = program.parser(__doc__)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--link", default=LOOPBACK, help="each server's on the rack, as tc writes it")
    chosen = parser.parse_args()
    if chosen.link != LOOPBACK:
        rack.enter_namespaces()
    program.main("soak", lambda: measure(chosen),
                 ("duration_s", "accesses_per_s", "longest_wait_ms", "evictions"), faults=["evictions"])
