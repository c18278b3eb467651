"""Empties a server under load, and measures the rate of the drain and its effect on the tail."""

import argparse
import shlex
import signal
import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace

from harness import agents, drain, load, machine, processes, program, rack, stalls
from harness import trial
from harness.pool import REGION, Pool, empty_pool
from harness.program import Figures

CLIENTS = 400
# Pages and accesses a second. The rack is Tarnby at a fifth of its rates.
RACK = (1_000_000, 188_000)
LOOPBACK = (3_000_000, 150_000)
# A run measures the generator, and not the pool, if its lateness is more than this share of p99.
MOST_LATENESS = 0.5
# A run is set aside if the hypervisor took more than this share of the machine.
MOST_STOLEN = 0.005
CONTROL_PAGES_PER_S = 72_000
PAUSED_CLIENTS = 10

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
    "agent": {},
    "paused": {"sole_writer": False},
}
HEADLINES = ("copies_per_s", "commits_per_s", "p50_ratio", "p90_ratio", "p99_us_before", "p99_us_during",
             "p999_ratio", "max_us_before", "max_us_during", "control_p99_ratio", "p99_ratio")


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


def send_bare_tcp(pool: Pool, _: processes.Command) -> None:
    """On the rack only. It takes as long as a drain would, on the cores that a replacement would have."""
    rack.send_bare_tcp(pool, pool.server("s0")["copies"], machine.scaled(CONTROL_PAGES_PER_S),
                       pool.cores.of_server(machine.SERVERS))


# Each with the number of empty servers that it needs.
DRAINS: dict[str, tuple[Callable[[Pool, processes.Command], None], int]] = {
    "replace": (replace_one, 1),
    "others": (drain_one, 0),
    "two": (drain_two, 1),
    "rebalance": (rebalance, 1),
    "control": (send_bare_tcp, 0),
}


@contextmanager
def filled_pool(arguments: argparse.Namespace) -> Iterator[Pool]:
    size = arguments.pages * machine.PAGE_BYTES
    memory = max(size * machine.SERVERS // arguments.servers, 2**28)
    shape = (machine.plan_cores(), arguments.servers,
             ["--shards", arguments.shards, "--memory", memory + memory // 8], arguments.set)
    link = rack.Link(arguments.link, arguments.burst, arguments.queue, arguments.leases)
    with empty_pool(*shape) if link.rate == "loopback" else rack.empty_rack(*shape, link) as pool:
        pool.call("region", "create", REGION, "--size", size)
        load.fill(pool)
        yield pool


def start_agent(stack: ExitStack, pool: Pool) -> list[int]:
    """Loads that start from now on are its guests. Returns the cores that it leaves them."""
    cores, threads = pool.cores.clients, agents.THREADS
    confined = replace(pool, cores=replace(pool.cores, clients=cores[:threads]))
    agents.start_agents(stack, confined, ["one"], threads)
    stack.enter_context(agents.on_machine("one"))
    return cores[threads:] or cores


def run_once(pool: Pool, traffic: str, kind: str, arguments: argparse.Namespace) -> Figures:
    empty_it, spares = DRAINS[kind]
    for _ in range(spares):
        pool.add_server()
    options = {"hosts": arguments.hosts, "rate": arguments.load, "spin": not arguments.sleep, "watch": "s0",
               **TRAFFIC[traffic]}
    cores = pool.cores.clients
    sent_before = pool.pages_sent()
    with ExitStack() as stack:
        stack.enter_context(stalls.stalling(pool.pids("s"), arguments.stalls))
        loop = sleepers = None
        if traffic == "dependent":
            loop = stack.enter_context(load.under_load(pool, {"dependent": True}, cores[-1:]))
            cores = cores[:-1] or cores
        elif traffic == "agent":
            cores = start_agent(stack, pool)
        elif traffic == "paused":
            few = {"hosts": PAUSED_CLIENTS, "rate": arguments.load * PAUSED_CLIENTS / CLIENTS,
                   "sole_writer": False}
            sleepers = stack.enter_context(load.under_load(pool, few, pool.cores.control[:1]))
        clients = stack.enter_context(load.under_load(pool, options, cores))
        commits = 0
        turns = []

        def run_drain() -> None:
            nonlocal commits
            if sleepers:
                sleepers.process.send_signal(signal.SIGSTOP)
            before = pool.commits()
            with trial.varying() as made:
                empty_it(pool, shlex.split(arguments.drain))
            turns.extend(made)
            commits = pool.commits() - before

        measured = drain.measure(pool, clients, run_drain)
        if sleepers:
            sleepers.process.send_signal(signal.SIGCONT)
            sleepers.stop(may_fail=True)
        trial.report(measured.result, turns, "watched")
        looped = None
        if loop:
            chain = loop.stop()
            looped = replace(measured, result=chain).latency("all")
            print("@ chain", round(looped["accesses_per_s_before"]), looped["p50_us_before"], looped["p99_us_before"])
            trial.report(chain, turns, "all")
    copies = pool.pages_sent() - sent_before
    shrinks = kind in ("others", "two")
    watched, late = measured.latency("watched", shrinks), measured.latency("late")
    figures = {
        "drain_s": measured.seconds,
        "copies": copies,
        "copies_per_s": copies / measured.seconds,
        "commits_per_s": commits / measured.seconds,
        **watched,
        "late_p99_us_before": late["p99_us_before"],
        "late_p99_us": late["p99_us_during"],
        "valid": not any(late[key] > MOST_LATENESS * watched[key]
                         for key in ("p99_us_before", "p99_us_during")),
        "stolen": measured.stolen,
        "pool_cores": measured.store_cores,
        "evictions": pool.status()["evictions"],
        "statuses": measured.result.report["statuses"],
        "primary_pages": measured.latency("primary", shrinks),
        "all_pages": measured.latency("all", shrinks),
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
    kept = [run for run in runs if run["stolen"] <= MOST_STOLEN]
    medians = {key: statistics.median(run[key] for run in kept or runs) for key in HEADLINES}
    return {"traffic": traffic, "drain": kind, **medians, "set_aside": len(runs) - len(kept),
            "valid": bool(kept) and all(run["valid"] for run in kept), "runs": runs}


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
    parser.add_argument("--leases", action="store_true", help="the rack reads under leases, like bare metal")
    parser.add_argument("--servers", type=int, default=machine.SERVERS)
    parser.add_argument("--shards", type=int, default=machine.shards())
    parser.add_argument("--hosts", type=int, default=CLIENTS)
    parser.add_argument("--load", type=int, help="accesses a second")
    parser.add_argument("--stalls", type=float, default=0, help="the share of its time that a server loses")
    parser.add_argument("--sleep", action="store_true", help="the generator sleeps between accesses")
    parser.add_argument(
        "--drain", default="", help="options of the drain, as in --drain='--rate 400MB/s --batch 1'"
    )
    chosen = parser.parse_args()
    if chosen.link != "loopback":
        rack.enter_namespaces()
    trial.start()
    program.main("drain", lambda: measure(chosen), ("valid", *HEADLINES))
