"""Runs 64 servers and 400 clients on a 40 TB region, 2,000 clients on four servers, 25,600 clients behind
agents, and thousands of regions."""

import argparse
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

from harness import agents, hot_page, jobs, load, machine, outage, processes, program
from harness.machine import PAGE_BYTES, Cores
from harness.pool import REGION, Pool, empty_pool, unfilled_pool
from harness.program import Figures

SERVERS = max(4, machine.scaled(64))
REGION_BYTES = 40 * 10**12
CLIENTS = 400
CROWD = 2000
WRITTEN_PAGES = 200_000
RATE = machine.scaled(100_000)
# A process may have only so many descriptors, and each client has a link to each shard.
GENERATORS = 4
REGION_PAGES = 1024

HEADLINES = ("create_s", "open_all_s", "host_mapping_mb", "directory_rss_mb", "kill_gap_ms", "idle_host_kb",
             "regions_repair_s", "most_regions_repair_s", "agent_crowd_deep_sockets",
             "agent_lone_read_extra_us",
             "agent_open_ms", "agent_idle_cores", "agent_fit_lone_per_s_ratio", "agent_fit_deep_per_s_ratio",
             "agent_crowd_lone_per_s_ratio", "agent_crowd_deep_per_s_ratio", "guests_server_sockets",
             "guests_drain_pages_per_s_ratio",
             "guests_drain_p99_us_ratio")


def connected(stack: ExitStack, pool: Pool, clients: int, options: load.Options) -> list[load.Load]:
    """Generators that share out the clients, and wait to open the region."""
    shared: load.Options = {
        "hosts": clients // GENERATORS,
        "threads": -(-len(pool.cores.clients) // GENERATORS),
        "pin": False,
        "gate": True,
        "filled": True,
        **options,
    }
    loads = [stack.enter_context(load.launched(pool, {**shared, "seed": seed})) for seed in range(GENERATORS)]
    for each in loads:
        each.await_line("connected")
    return loads


def pass_gate(loads: list[load.Load], line: str) -> None:
    for each in loads:
        each.pass_gate()
    for each in loads:
        each.await_line(line)


def timed(action: Callable[[], object]) -> float:
    start = time.monotonic()
    action()
    return time.monotonic() - start


def clients_bytes(loads: list[load.Load]) -> int:
    return sum(processes.resident_bytes(each.process.pid) for each in loads)


def change_servers(pool: Pool) -> tuple[Figures, float]:
    """Drains one server, adds one and kills one. Also returns the time of the kill."""
    figures = {"drain_s": timed(lambda: pool.call("drain", "s0", "--wait"))}
    pool.add_server()
    figures["rebalance_s"] = timed(lambda: pool.call("rebalance", "--now", "--wait"))
    time.sleep(1)
    fault = pool.signal("s1", signal.SIGKILL)
    figures["repair_s"] = pool.await_repair() - fault
    time.sleep(1)
    return figures, fault


def shared_cores() -> Cores:
    """For more shards than there are cores."""
    usual = machine.plan_cores()
    together = sorted({core for server in usual.servers for core in server})
    return Cores([together], usual.control, usual.clients)


def many_servers(pages: int, settings: list[str]) -> Figures:
    with empty_pool(
        shared_cores(), SERVERS, ["--shards", 1, "--memory", "2GiB", "--overcommit"], settings
    ) as pool, ExitStack() as stack:
        figures = {
            "servers": SERVERS,
            "create_s": timed(lambda: pool.call("region", "create", REGION, "--size", REGION_BYTES)),
        }
        load.fill(pool, {"pages": pages})
        loads = connected(stack, pool, CLIENTS, {"pages": pages, "rate": RATE / GENERATORS})
        unopened = clients_bytes(loads)
        figures["open_all_s"] = timed(lambda: pass_gate(loads, "opened"))
        pass_gate(loads, "running")
        time.sleep(load.WARM_UP_S)
        start = time.monotonic()
        groups = [pool.pids("d"), pool.pids("s"), [each.process.pid for each in loads]]
        figures.update(
            zip(("directory_cores", "server_cores", "host_cores"), processes.cores_used(groups, 3))
        )
        figures["host_mapping_mb"] = (clients_bytes(loads) - unopened) / CLIENTS / 1e6
        program.show("opened", figures)
        changes, fault = change_servers(pool)
        peaks = (processes.resident_bytes(pid, peak=True) for pid in pool.pids("d"))
        figures.update(changes, directory_rss_mb=max(peaks) / 1e6)
        results = load.stop_all(loads)
        evictions = pool.status()["evictions"]
    return {
        **figures,
        "kill_gap_ms": max(outage.longest_wait_ms(result, fault) for result in results),
        "steady_p99_us": max(result.window("all", start, start + 3).quantile_us(0.99) for result in results),
        "late_max_us": max(result.report["late"]["max_us"] for result in results),
        "evictions": evictions,
        "region_pages": REGION_BYTES // PAGE_BYTES,
    }


def many_clients(pages: int, settings: list[str]) -> Figures:
    with unfilled_pool(pages, settings) as pool, ExitStack() as stack:
        servers = pool.pids("s")

        def kilobytes_each(action: Callable[[], object]) -> float:
            before = [processes.resident_bytes(pid) for pid in servers]
            action()
            time.sleep(5)
            growth = max(processes.resident_bytes(pid) - size for pid, size in zip(servers, before))
            return growth / CROWD / 1000

        loads: list[load.Load] = []
        # Before the fill, whose freed buffers the clients would reuse unseen.
        figures = {"idle_host_kb": kilobytes_each(lambda: loads.extend(connected(stack, pool, CROWD, {})))}
        pass_gate(loads, "opened")
        load.fill(pool)
        figures["mostly_idle_p99_us"] = load.steady(pool, {"hosts": 20, "rate": RATE / 5})["p99_us"]
        figures["busy_host_extra_kb"] = kilobytes_each(lambda: pass_gate(loads, "running"))
        results = load.stop_all(loads)
        evictions = pool.status()["evictions"]
    return {
        **figures,
        "all_busy_per_s": sum(result.report["accesses_per_s"] for result in results),
        "all_busy_max_ms": max(outage.longest_wait_ms(result, result.start) for result in results),
        "all_busy_evictions": evictions,
    }


def many_regions(prefix: str, regions: int, shards: int, pages: int, settings: list[str]) -> Figures:
    """Kills one of eight servers. The region that is written and under load is the last to be made."""
    options = ["--shards", shards, "--memory", "8GiB", "--overcommit"]
    with empty_pool(shared_cores(), 8, options, settings) as pool, ThreadPoolExecutor(8) as callers:

        def create(name: str, size: int = REGION_PAGES) -> None:
            pool.call("region", "create", name, "--size", size * PAGE_BYTES)

        create_s = timed(lambda: list(callers.map(create, (f"r{number}" for number in range(regions - 1)))))
        create(REGION, pages)
        load.fill(pool)
        before = pool.status()
        with load.under_load(pool, {"hosts": 4, "threads": 2, "rate": RATE / 10}) as running:
            fault = pool.signal("s1", signal.SIGKILL)
            repair_s = pool.await_repair() - fault
            time.sleep(1)
            result = running.stop()
        after = pool.status()
    figures = {
        "count": before["regions"],
        "shards": 8 * shards,
        "table_runs": before["table_runs"],
        "create_s": create_s,
        "repair_s": repair_s,
        "gap_ms": outage.longest_wait_ms(result, fault),
        "evictions": after["evictions"],
        "leader_changed": after["leader"] != before["leader"],
    }
    return {f"{prefix}_{key}": value for key, value in figures.items()}


PARTS: dict[str, Callable[[int, list[str]], Figures]] = {
    "servers": many_servers,
    "hosts": many_clients,
    "agent": agents.one_machine,
    "agent_favoured": agents.favoured,
    "agent_cost": agents.server_cost,
    "computing": agents.beside_computing,
    "guests": agents.many_machines,
    "hot_page": hot_page.measure,
    "jobs": jobs.dead_and_stopped,
    "regions": partial(many_regions, "regions", 5000, 8),
    "most_regions": partial(many_regions, "most_regions", 16_384, 64),
}


def measure(arguments: argparse.Namespace) -> Figures:
    pages = program.pages(arguments, WRITTEN_PAGES)
    return {"pages": pages, **program.gather(arguments.parts, lambda name: PARTS[name](pages, arguments.set))}


if __name__ == "__main__":
    usual = [part for part in PARTS if part not in ("agent_favoured", "most_regions")]
    chosen = program.parser(__doc__, PARTS, usual).parse_args()
    program.main("scale", lambda: measure(chosen), HEADLINES)
