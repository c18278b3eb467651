"""Runs a pool at full load with no fault. It must evict nobody."""

import argparse
import time

from harness import load, program
from harness.pool import filled_pool
from harness.program import Figures

PAGES = 1_000_000


def measure(arguments: argparse.Namespace) -> Figures:
    with filled_pool(program.pages(arguments, PAGES), arguments.set) as pool:
        with load.under_load(pool, {"hosts": 400, "depth": 4, "slice": "1s"}) as traffic:
            time.sleep(arguments.seconds)
            report = traffic.stop().report
        kept = {key: report[key] for key in ("duration_s", "accesses_per_s", "reads", "writes", "statuses")}
        return {"evictions": pool.status()["evictions"], **kept}


if __name__ == "__main__":
    parser = program.parser(__doc__)
    parser.add_argument("--seconds", type=float, default=600)
    chosen = parser.parse_args()
    program.main("soak", lambda: measure(chosen), ("duration_s", "accesses_per_s", "evictions"),
                 faults=["evictions"])
