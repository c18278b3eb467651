"""Fails servers of one loaded pool in turn, and measures the waits of a client that has a core to itself."""

import argparse
import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from harness import load, machine, program, rack
from harness.machine import PAGE_BYTES, Cores
from harness.pool import REGION, Pool, empty_pool
from harness.program import Figures
from harness.testbed import LOOPBACK

# So many are left at the end, and a failure is therefore no overload.
SURVIVORS = 12
PAGES = 1_000_000
CLIENTS = 400
# Each server is like one shard of the rack.
LINK = "1250mbit"
RATE = machine.scaled(SURVIVORS * 11_700)
OBSERVER_SHARE = 0.1
CONTROL_CORES = 3
LEAST_CROWD_CORES = 8
GAP_S = 0.1
SETTLED_S = 2

FAULTS: dict[str, Callable[[Pool, str], float]] = {
    "pause": lambda pool, server: pool.signal(server, signal.SIGSTOP),
    "cut": lambda _, server: rack.unplug(server),
    "kill": lambda pool, server: pool.signal(server, signal.SIGKILL),
}


def seat(servers: int) -> tuple[Cores, list[int]]:
    """The pool's cores and the observer's. With too few, all share all of them."""
    cores = machine.ALLOWED
    observer = servers + CONTROL_CORES
    if len(cores) <= observer + LEAST_CROWD_CORES:
        return Cores([cores], cores, cores), cores
    apart = Cores([[core] for core in cores[:servers]], cores[servers:observer], cores[observer + 1:])
    return apart, [cores[observer]]


@contextmanager
def running_pool(cores: Cores, servers: int, arguments: argparse.Namespace) -> Iterator[Pool]:
    size = program.pages(arguments, PAGES) * PAGE_BYTES
    options = ["--shards", 1, "--memory", max(3 * size // SURVIVORS, 2**28)]
    link = rack.Link(arguments.link, burst="80kb", queue="4mb")
    with (empty_pool(cores, servers, options, arguments.set) if arguments.link == LOOPBACK
          else rack.empty_rack(cores, servers, options, arguments.set, link)) as pool:
        pool.call("region", "create", REGION, "--size", size)
        load.fill(pool)
        yield pool


def waits(observed: load.Result, crowd: load.Result, fault: float, repaired: float) -> Figures:
    def ms(result: load.Result, series: str, share: float, start: float, end: float) -> float:
        return result.window(series, start, end).quantile_us(share) / 1000

    gap_ms = ms(observed, "all", 1, fault - GAP_S, repaired)
    return {
        "longest_ms": gap_ms,
        "crowd_longest_ms": ms(crowd, "all", 1, fault - GAP_S, repaired),
        "crowd_late_ms": ms(crowd, "late", 1, fault - GAP_S, repaired),
        "whole_s": repaired - fault,
        "repair_p99_ms": ms(observed, "all", 0.99, fault + max(GAP_S, gap_ms / 1000), repaired),
        "settled_p99_ms": ms(observed, "all", 0.99, repaired, repaired + SETTLED_S),
    }


def measure(arguments: argparse.Namespace) -> Figures:
    servers = SURVIVORS + len(arguments.parts)
    cores, own = seat(servers)
    os.sched_setaffinity(0, cores.control)
    # Each looks through the pages before its gate, which is slow beside a load.
    gated = {"filled": True, "gate": True}
    many = {**gated, "hosts": machine.scaled(CLIENTS), "rate": arguments.rate * (1 - OBSERVER_SHARE)}
    one = {**gated, "hosts": 1, "threads": 1, "rate": arguments.rate * OBSERVER_SHARE}
    times = {}
    with running_pool(cores, servers, arguments) as pool, load.launched(pool, many) as crowd, \
            load.launched(pool, one, own) as observer:
        for each in (crowd, observer):
            each.await_line("connected")
        for each in (crowd, observer):
            for stage in ("opened", "running"):
                each.pass_gate()
                each.await_line(stage)
        time.sleep(arguments.calm)
        for number, name in enumerate(arguments.parts):
            fault = FAULTS[name](pool, f"s{number}")
            time.sleep(3 * GAP_S)  # Asking for the status would keep the leader from the failover.
            times[name] = fault, pool.await_repair(number)
            time.sleep(SETTLED_S)
        observed, crowds = load.stop_all([observer, crowd])
        evictions = pool.status()["evictions"]
    figures: Figures = {name: waits(observed, crowds, *span) for name, span in times.items()}
    return {**figures, "calls": crowds.report["statuses"], "false_evictions": evictions - len(times)}


if __name__ == "__main__":
    parser = program.parser(__doc__, FAULTS, list(FAULTS))
    parser.add_argument("--link", default=LINK, help=f"each server's, as tc writes it, or {LOOPBACK}")
    parser.add_argument("--rate", type=int, default=RATE, help="accesses a second")
    parser.add_argument("--calm", type=float, default=30, help="seconds of load before the first fault")
    chosen = parser.parse_args()
    if chosen.link != LOOPBACK:
        rack.enter_namespaces()
    elif "cut" in chosen.parts:
        parser.error("loopback cannot be cut: give --parts")
    program.main("gap", lambda: measure(chosen), (*FAULTS, "calls", "false_evictions"), ["false_evictions"])
