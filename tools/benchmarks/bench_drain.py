"""Replaces one of four servers under load, and measures the rate of the drain and its effect on the tail."""

import argparse
import shlex
from contextlib import ExitStack
from dataclasses import replace

from harness import drain, load, machine, program
from harness.pool import Pool, back_and_forth, filled_pool
from harness.program import Figures

PAGES = 3_000_000
HOSTS = 400
RATE = 400_000
TARNBY_SERVER_RATE = 234_000
SHORTEST_DRAIN_S = 3

SCENARIOS: dict[str, load.Options] = {
    "uniform": {},
    "zipf": {"distribution": "zipf"},
    "hotspot": {"distribution": "hotspot"},
    "write-heavy": {"reads": 0.2},
    "read-only": {"reads": 1},
    "tarnby": {"focus": TARNBY_SERVER_RATE / RATE},
    "dependent": {},
}
HEADLINES = ("drain_s", "copies_per_s", "p99_us_before", "p99_us_during", "p999_us_during", "max_us_during")


def run_scenario(pool: Pool, name: str, old: str, new: str, arguments: argparse.Namespace) -> Figures:
    options = {
        "hosts": arguments.hosts,
        "rate": arguments.load,
        "spin": arguments.spin,
        "watch": old,
        **SCENARIOS[name],
    }
    cores = pool.cores.hosts
    sent_before = pool.pages_sent()
    with ExitStack() as stack:
        loop = None
        if name == "dependent":
            loop = stack.enter_context(load.under_load(pool, {"dependent": True}, cores[-1:]))
            cores = cores[:-1] or cores
        traffic = stack.enter_context(load.under_load(pool, options, cores))
        measured = drain.measure(pool, traffic, lambda: pool.replace(old, new, shlex.split(arguments.drain)))
        loop_latency = replace(measured, result=loop.stop()).latency("all") if loop else None
    copies = pool.pages_sent() - sent_before
    figures = {
        "drain_s": measured.seconds,
        "copies": copies,
        "copies_per_s": copies / measured.seconds,
        **measured.latency("watched"),
        "late_p99_us": measured.latency("late")["p99_us_during"],
        "pool_cores": measured.store_cores,
        "host_cores": measured.host_cores,
        "statuses": measured.result.report["statuses"],
        "primary_pages": measured.latency("primary"),
        "all_pages": measured.latency("all"),
        "p99_timeline": measured.timeline("watched"),
    }
    if loop_latency:
        figures["dependent_slowdown"] = (
            loop_latency["accesses_per_s_before"] / loop_latency["accesses_per_s_during"] - 1
        )
    program.show(name, figures)
    return figures


def run_scenarios(pages: int, arguments: argparse.Namespace) -> Figures:
    with filled_pool(pages, arguments.set) as pool:
        runs = [
            {"scenario": name, **run_scenario(pool, name, old, new, arguments)}
            for name, (old, new) in zip(arguments.parts, back_and_forth(pool))
        ]
        evictions = pool.status()["evictions"]
    return {
        **{key: runs[0][key] for key in HEADLINES},
        "evictions": evictions,
        "pages": pages,
        "hosts": arguments.hosts,
        "load_per_s": arguments.load,
        "shards": machine.shards(),
        "settings": arguments.set,
        "scenarios": runs,
    }


def measure(arguments: argparse.Namespace) -> Figures:
    pages = program.pages(arguments, PAGES)
    figures = run_scenarios(pages, arguments)
    if figures["drain_s"] >= SHORTEST_DRAIN_S or arguments.pages:
        return figures
    more = machine.pages_that_fit(int(pages * 1.25 * SHORTEST_DRAIN_S / figures["drain_s"]))
    if more < pages * 1.1:
        print(f"the drain lasted under {SHORTEST_DRAIN_S} s, and there is no memory for a longer one")
        return figures
    print(f"the drain lasted under {SHORTEST_DRAIN_S} s, so again with {more} pages")
    return run_scenarios(more, arguments)


if __name__ == "__main__":
    parser = program.parser(__doc__, SCENARIOS, ["uniform"])
    parser.add_argument("--hosts", type=int, default=HOSTS)
    parser.add_argument("--load", type=int, default=machine.scaled(RATE), help="accesses a second")
    parser.add_argument("--spin", action="store_true", help="the generator never sleeps")
    parser.add_argument(
        "--drain", default="", help="options of the drain, as in --drain='--rate 400MB/s --batch 1'"
    )
    chosen = parser.parse_args()
    program.main("drain", lambda: measure(chosen), HEADLINES)
