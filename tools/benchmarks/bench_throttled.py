"""Two of ten loaded servers lose half of their CPU time, by being stopped and continued."""

import argparse
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import load, machine, outage, program
from harness.machine import PAGE_BYTES, Cores
from harness.pool import REGION, Pool, empty_pool
from harness.program import Figures

PAGES = 1_000_000
SERVERS = 10
THROTTLED = ("s0", "s1")
CLIENTS = machine.scaled(200)
SECONDS = 8
# The length of each pause, and of each run between two.
PARTS = {"5ms": 0.005, "50ms": 0.05}


def plan_cores() -> Cores:
    cores = machine.ALLOWED
    if len(cores) < 2 * SERVERS:
        return Cores([cores], cores, cores)
    return Cores([[core] for core in cores[:SERVERS]], cores[SERVERS:SERVERS + 3], cores[SERVERS + 3:])


def throttle(pool: Pool, pause: float) -> None:
    pids = [pool.pid(name) for name in THROTTLED]
    end = time.monotonic() + SECONDS
    while time.monotonic() < end:
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for pid in pids:
                os.kill(pid, number)
            time.sleep(pause)


def time_handover(pool: Pool, fault: float) -> Figures:
    """Those whose backup is the other throttled server stay, so it ends with the last primary to leave."""
    found: Figures = {}
    counts: list[int] = []
    while time.monotonic() < fault + SECONDS:
        servers = [server for server in pool.status()["servers"] if server["name"] in THROTTLED]
        since_ms = (time.monotonic() - fault) * 1000
        primaries = sum(server["primaries"] for server in servers)
        if all(server.get("throttled") for server in servers):
            found.setdefault("named_ms", since_ms)
        if counts and primaries < counts[-1]:
            found["handed_over_ms"] = since_ms
        counts.append(primaries)
        time.sleep(0.05)
    return {**found, "primaries_left": counts[-1] / counts[0]}


def part(name: str, arguments: argparse.Namespace) -> Figures:
    size = program.pages(arguments, PAGES) * PAGE_BYTES
    options = ["--shards", 1, "--memory", max(size // 2, 2**28)]
    with empty_pool(plan_cores(), SERVERS, options, arguments.set) as pool:
        pool.call("region", "create", REGION, "--size", size)
        load.fill(pool)
        rate = arguments.load * load.steady(pool, {"hosts": CLIENTS, "depth": 4}, 2)["accesses_per_s"]
        with load.under_load(pool, {"hosts": CLIENTS, "rate": rate, "patience": "10s"}) as traffic:
            fault = time.monotonic()
            with ThreadPoolExecutor() as threads:
                handover = threads.submit(time_handover, pool, fault)
                throttle(pool, PARTS[name])
            status = pool.status()
            result = traffic.stop(may_fail=True)
    figures = {
        "load_per_s": rate,
        "longest_wait_ms": outage.longest_wait_ms(result, fault),
        "p99_us_before": result.window("all", fault - 2, fault - 0.1).quantile_us(0.99),
        "p99_us_at_end": result.window("all", fault + SECONDS - 2, fault + SECONDS).quantile_us(0.99),
        "failed": result.report["failed"],
        "evictions": status["evictions"],
        "named": sum(bool(server.get("throttled") or server["sickness"]) for server in status["servers"]),
        **handover.result(),
    }
    return {f"{name}_{key}": value for key, value in figures.items()}


if __name__ == "__main__":
    parser = program.parser(__doc__, PARTS, list(PARTS))
    parser.add_argument("--load", type=float, default=0.6, help="as a share of the peak")
    chosen = parser.parse_args()
    program.main("throttled", lambda: program.gather(chosen.parts, lambda name: part(name, chosen)),
                 [f"{name}_{key}" for name in PARTS for key in ("longest_wait_ms", "failed")])
