"""Replaces one server again and again over loopback, under a light load, and compares the rates."""

import os
import signal
import time

from harness import load, machine, program
from harness.pool import REGION, Pool, empty_pool
from harness.program import Figures

PAGES = 600_000
SERVERS = 3
REPLACEMENTS = 6
LOAD: load.Options = {"hosts": 16, "rate": 10_000}
# A new server measures its link and makes its memory ready meanwhile.
SETTLING_S = 4


def seat(cores: list[int]) -> machine.Cores:
    """Each server has one core, and a replacement gets that of the last server to leave."""
    first, second, third, spare, *rest = cores * 8
    servers = [[first], [second], [third], *[[spare], [first]] * REPLACEMENTS]
    return machine.Cores(servers, rest[:2], rest[2:4])


def copies_per_s(pool: Pool, old: str, new: str) -> float:
    pool.add_server()
    time.sleep(SETTLING_S)
    copies, began = int(pool.server(old)["copies"]), time.monotonic()
    pool.replace(old, new)
    seconds = time.monotonic() - began
    pool.signal(old, signal.SIGKILL)
    return copies / seconds


def measure(pages: int, settings: list[str]) -> Figures:
    cores = seat(machine.ALLOWED)
    os.sched_setaffinity(0, cores.control)
    options = ["--shards", 1, "--memory", pages * machine.PAGE_BYTES * 9 // 8]
    names = ["s0", *(f"s{SERVERS + number}" for number in range(REPLACEMENTS))]
    with empty_pool(cores, SERVERS, options, settings) as pool:
        pool.call("region", "create", REGION, "--size", pages * machine.PAGE_BYTES)
        load.fill(pool)
        with load.under_load(pool, LOAD) as clients:
            rates = [copies_per_s(pool, old, new) for old, new in zip(names, names[1:])]
            clients.stop()
    return {"copies_per_s": rates, "slowest": min(rates), "quickest": max(rates),
            "slowest_over_quickest": min(rates) / max(rates)}


if __name__ == "__main__":
    chosen = program.parser(__doc__).parse_args()
    program.main("alike", lambda: measure(program.pages(chosen, PAGES), chosen.set),
                 ("slowest", "quickest", "slowest_over_quickest"))
