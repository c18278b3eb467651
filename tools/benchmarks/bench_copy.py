"""Measures the CPU that a copied page costs the servers, and bare TCP that sends as many at the same pace."""

import argparse
import statistics
import time
from itertools import islice

from harness import machine, processes, program, rack
from harness.pool import Pool, back_and_forth
from harness.program import Figures
from harness.testbed import LOOPBACK, Testbed

PAGES = 600_000
CHUNK_PAGES = 15
# The spare clears its memory meanwhile, and tries its link.
REST_S = 2


def replace(pool: Pool, old: str, new: str) -> Figures:
    copies = pool.server(old)["copies"]
    groups = {"servers_us": pool.pids("s"), "receiver_us": [pool.pid(new)],
              "directories_us": pool.pids("d") + pool.pids("etcd")}
    start, before = time.monotonic(), {key: processes.cpu_seconds(pids) for key, pids in groups.items()}
    pool.replace(old, new)
    costs = {key: (processes.cpu_seconds(pids) - before[key]) / copies * 1e6 for key, pids in groups.items()}
    return {"copies": copies, "copies_per_s": round(copies / (time.monotonic() - start)), **costs}


def bare_us(pool: Pool, copies: int, copies_per_s: int) -> float:
    """From the place of s1 to that of s0."""
    on_rack = isinstance(pool, rack.Rack)
    bare = [processes.BUILD / "bare-copy", copies]
    receive, send = ([*(rack.entering(pool.pid(name)) if on_rack else ()), *bare] for name in ("s0", "s1"))
    with processes.running(receive, pool.cores.of_server(0)) as receiver:
        lines = iter(receiver.stdout or ())
        send += [rack.address_of(0) if on_rack else "127.0.0.1", int(next(lines)), CHUNK_PAGES, copies_per_s]
        seconds = float(processes.run(send, pool.cores.of_server(1))) + float(next(lines))
        if receiver.wait() != 0:
            raise processes.Failure("bare TCP failed")
    return seconds / copies * 1e6


def measure(arguments: argparse.Namespace) -> Figures:
    """With no accesses and no polling, so that the copies are all that takes CPU."""
    runs = []
    bed = Testbed(program.pages(arguments, PAGES), ["busy_poll=0s", *arguments.set], arguments.link)
    with bed.pool(machine.shards(1)) as pool:
        for old, new in islice(back_and_forth(pool), arguments.runs):
            time.sleep(REST_S)
            run = replace(pool, old, new)
            runs.append({**run, "bare_us": bare_us(pool, run["copies"], run["copies_per_s"])})
            program.show("run", runs[-1])
    return {"medians": {key: statistics.median(run[key] for run in runs) for key in runs[0]}, "runs": runs}


if __name__ == "__main__":
    parser = program.parser(__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--link", default=LOOPBACK, help="each server's, as tc writes it, or 'loopback'")
    chosen = parser.parse_args()
    rack.enter_namespaces()
    program.main("copy", lambda: measure(chosen), ["medians"])
