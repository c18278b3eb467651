"""Empties a server under load, and measures the rate of the drain and its effect on the tail."""

import argparse
import shlex
import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace

from harness import drain, load, machine, processes, program, rack
from harness.pool import REGION, Pool, empty_pool
from harness.program import Figures

HOSTS = 400
# Pages and accesses a second. The rack is Tarnby at a fifth of its rates.
RACK = (1_000_000, 188_000)
LOOPBACK = (3_000_000, 150_000)
# A run measures the generator, and not the pool, if its lateness is more than this share of p99.
MOST_LATENESS = 0.5

TRAFFIC: dict[str, load.Options] = {
    "uniform": {},
    "zipf": {"distribution": "zipf"},
    "hotspot": {"distribution": "hotspot"},
    "write-heavy": {"reads": 0.2},
    "read-only": {"reads": 1},
    "bursts": {"duty": 0.5},
    "tarnby": {"focus": 0.585},
    "dependent": {},
    "idle": {"rate": 0.01},
    "small": {"small": True, "reads": 0.2},
    "saturated": {"rate": False, "depth": 4},
}
HEADLINES = ("copies_per_s", "p99_us_before", "p99_us_during", "p999_ratio", "max_us_before", "max_us_during",
             "control_p99_ratio", "p99_ratio")


def replace_one(pool: Pool, options: processes.Command) -> None:
    pool.replace("s0", f"s{len(pool.names('s')) - 1}", options)


def drain_one(pool: Pool, options: processes.Command) -> None:
    pool.call("drain", "s0", "--wait", *options)


def drain_two(pool: Pool, options: processes.Command) -> None:
    pool.call("drain", "s1", *options)
    for name in ("s0", "s1"):
        pool.call("drain", name, "--wait", *options)


def rebalance(pool: Pool, options: processes.Command) -> None:
    pool.call("rebalance", "--on", *options)
    processes.wait_until(lambda: pool.status()["moves"], "the rebalancer to begin")
    while pool.status()["rebalance"]["active"]:
        time.sleep(0.05)


# Each with the number of empty servers that it needs.
DRAINS: dict[str, tuple[Callable[[Pool, processes.Command], None], int]] = {
    "replace": (replace_one, 1),
    "others": (drain_one, 0),
    "two": (drain_two, 1),
    "rebalance": (rebalance, 1),
}


@contextmanager
def filled_pool(arguments: argparse.Namespace) -> Iterator[Pool]:
    size = arguments.pages * machine.PAGE_BYTES
    memory = max(size * machine.SERVERS // arguments.servers, 2**28)
    shape = (machine.plan_cores(), arguments.servers,
             ["--shards", arguments.shards, "--memory", memory + memory // 8], arguments.set)
    link = rack.Link(arguments.link, arguments.burst, arguments.queue)
    with empty_pool(*shape) if link.rate == "loopback" else rack.empty_rack(*shape, link) as pool:
        pool.call("region", "create", REGION, "--size", size)
        load.fill(pool)
        yield pool


def run_once(pool: Pool, traffic: str, kind: str, arguments: argparse.Namespace) -> Figures:
    empty_it, spares = DRAINS[kind]
    for _ in range(spares):
        pool.add_server()
    options = {"hosts": arguments.hosts, "rate": arguments.load, "spin": not arguments.sleep, "watch": "s0",
               **TRAFFIC[traffic]}
    cores = pool.cores.hosts
    sent_before = pool.pages_sent()
    with ExitStack() as stack:
        loop = None
        if traffic == "dependent":
            loop = stack.enter_context(load.under_load(pool, {"dependent": True}, cores[-1:]))
            cores = cores[:-1] or cores
        hosts = stack.enter_context(load.under_load(pool, options, cores))
        measured = drain.measure(pool, hosts, lambda: empty_it(pool, shlex.split(arguments.drain)))
        looped = replace(measured, result=loop.stop()).latency("all") if loop else None
    copies = pool.pages_sent() - sent_before
    watched, late = measured.latency("watched"), measured.latency("late")
    figures = {
        "drain_s": measured.seconds,
        "copies": copies,
        "copies_per_s": copies / measured.seconds,
        **watched,
        "late_p99_us_before": late["p99_us_before"],
        "late_p99_us": late["p99_us_during"],
        "valid": not any(late[key] > MOST_LATENESS * watched[key]
                         for key in ("p99_us_before", "p99_us_during")),
        "pool_cores": measured.store_cores,
        "evictions": pool.status()["evictions"],
        "statuses": measured.result.report["statuses"],
        "primary_pages": measured.latency("primary"),
        "all_pages": measured.latency("all"),
        "p99_timeline": measured.timeline("watched"),
    }
    if looped:
        figures["dependent_slowdown"] = looped["accesses_per_s_before"] / looped["accesses_per_s_during"] - 1
    return figures


def run_scenario(traffic: str, kind: str, arguments: argparse.Namespace) -> Figures:
    """Each run has a new pool, which has learnt nothing of its links and touched none of its spare memory."""
    runs = []
    for _ in range(arguments.runs):
        with filled_pool(arguments) as pool:
            runs.append(run_once(pool, traffic, kind, arguments))
        program.show(f"{traffic} {kind}", runs[-1])
    medians = {key: statistics.median(run[key] for run in runs) for key in HEADLINES}
    return {"traffic": traffic, "drain": kind, **medians, "valid": all(run["valid"] for run in runs),
            "runs": runs}


def measure(arguments: argparse.Namespace) -> Figures:
    pages, rate = LOOPBACK if arguments.link == "loopback" else RACK
    arguments.pages = program.pages(arguments, pages)
    arguments.load = arguments.load or machine.scaled(rate)
    scenarios = [run_scenario(traffic, kind, arguments)
                 for traffic in arguments.parts for kind in arguments.drains]
    for scenario in scenarios:
        program.show("medians", scenario)
    return {**{key: scenarios[0][key] for key in ("valid", *HEADLINES)}, "options": vars(arguments),
            "scenarios": scenarios}


if __name__ == "__main__":
    parser = program.parser(__doc__, TRAFFIC, ["uniform"])
    parser.add_argument("--drains", nargs="+", choices=list(DRAINS), default=["replace", "others"])
    parser.add_argument("--runs", type=int, default=3, help="of each traffic with each drain")
    parser.add_argument("--link", default="5gbit", help="each server's, as tc writes it, or 'loopback'")
    parser.add_argument("--burst", default="80kb", help="what a rested link passes at once")
    parser.add_argument("--queue", default="4mb", help="what a link holds before it drops packets")
    parser.add_argument("--servers", type=int, default=machine.SERVERS)
    parser.add_argument("--shards", type=int, default=machine.shards())
    parser.add_argument("--hosts", type=int, default=HOSTS)
    parser.add_argument("--load", type=int, help="accesses a second")
    parser.add_argument("--sleep", action="store_true", help="the generator sleeps between accesses")
    parser.add_argument(
        "--drain", default="", help="options of the drain, as in --drain='--rate 400MB/s --batch 1'"
    )
    chosen = parser.parse_args()
    if chosen.link != "loopback":
        rack.enter_namespaces()
    program.main("drain", lambda: measure(chosen), ("valid", *HEADLINES))
