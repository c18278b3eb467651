"""Measures what the same batches cost the servers over few shards and over many, beside bare TCP."""

import argparse
import time

from bench_small import NATIVE, figure_from
from harness import load, machine, peers, processes, program, rack
from harness.pool import REGION, Pool, empty_pool
from harness.program import Figures
from harness.store import Store

PAGES = 131_072
BATCH = {"hosts": machine.scaled(20), "batch": 256, "spin": True}
LOADS: dict[str, load.Options] = {"read": {**BATCH, "reads": 1}, "write": {**BATCH, "reads": 0}}

Meters = tuple[float, int]


def meters(store: Store) -> Meters:
    """The store's CPU seconds, and the packets on this namespace's loopback."""
    with open("/proc/self/net/dev") as devices:
        packets = next(int(line.split()[2]) for line in devices if line.strip().startswith("lo:"))
    return processes.cpu_seconds(store.pids()), packets


def costs(before: Meters, after: Meters, accesses: int, seconds: float) -> Figures:
    cpu, packets = (now - then for now, then in zip(after, before))
    return {"per_s": accesses / seconds, "us": 1e6 * cpu / accesses, "packets": packets / accesses}


def run_pages(store: Store, part: str) -> Figures:
    with load.under_load(store, LOADS[part]) as traffic:
        start, before = time.monotonic(), meters(store)
        time.sleep(2)
        end, after = time.monotonic(), meters(store)
        accesses = traffic.stop().window("all", start, end).counts.total()
    return costs(before, after, accesses, end - start)


def run_additions(pool: Pool, pages: int, count: int = 3_000_000) -> Figures:
    pool.call("region", "create", "sums", "--size", pages * machine.PAGE_BYTES)
    command = [*NATIVE, "--config", pool.folder / "pool.toml", "--region", "sums", "--kind", "add",
               "--pages", pages, "--operations", count, "--batch", 65_536, "--in-flight", 4096]
    with processes.running(command, pool.cores.clients) as process:
        processes.await_line(process, "ready")
        before = meters(pool)
        print(file=process.stdin, flush=True)
        seconds = figure_from(process, "seconds")
        figures = costs(before, meters(pool), count, seconds)
        print(file=process.stdin, flush=True)
        load.totals.update(wrong=int(figure_from(process, "wrong")))
    return figures


def measure(arguments: argparse.Namespace) -> Figures:
    pages = program.pages(arguments, PAGES)
    figures: Figures = {}
    for shards in arguments.shards:
        each = shards // machine.SERVERS
        options = ["--shards", each, "--memory", 2 * max(pages * machine.PAGE_BYTES, each * 2**25)]
        settings = ["busy_poll=0s", *arguments.set]
        with empty_pool(machine.plan_cores(each), machine.SERVERS, options, settings) as pool:
            pool.call("region", "create", REGION, "--size", pages * machine.PAGE_BYTES)
            load.fill(pool)
            for part in arguments.parts:
                found = run_pages(pool, part) if part in LOADS else run_additions(pool, pages)
                figures[f"{part}_{shards}"] = found
        if arguments.floor:
            with peers.filled_floor(pages, each, min(shards - 1, 12), each) as floor:
                for part in LOADS:
                    figures[f"floor_{part}_{shards}"] = run_pages(floor, part)
    for name, found in figures.items():
        program.show(name, found)
    return figures


if __name__ == "__main__":
    parser = program.parser(__doc__, [*LOADS, "add"], [*LOADS, "add"])
    parser.add_argument("--shards", nargs="+", type=int, default=[4, 64], help="in all, over four servers")
    parser.add_argument("--floor", action="store_true", help="also time bare TCP")
    chosen = parser.parse_args()
    rack.enter_namespaces()
    load.WARM_UP_S = 1
    program.main("shards", lambda: measure(chosen), ())
