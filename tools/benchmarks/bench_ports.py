"""Sixteen servers whose ports are short of packets meet a drain, a surge, or two slow ports. Needs root."""

import argparse
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass

from harness import agents, load, machine, packet_ports, program, rack
from harness.machine import PAGE_BYTES, Cores
from harness.pool import REGION
from harness.program import Figures
from harness.rack import Link, Rack

PAGES = 65_536
SERVERS = 16
SHARDS = 8
AGENTS = [f"a{number}" for number in range(64)]
GUESTS = 8
PACKETS_PER_S = 8000
SLOW_PACKETS_PER_S = 5000
LIGHT_RATE = 1000
SURGE_S = 12
RECOVERY_S = 5
WATCH_S = 4
ROOMY = Link("100gbit", "16mb", "64mb")


def plan_cores() -> Cores:
    """Servers have cores of their own, so that the clients' retries cannot starve them."""
    cores = machine.ALLOWED
    edge = 1 + len(cores) * 11 // 20
    return Cores([cores[1:edge]], cores[:1], cores[edge:])


@dataclass
class Bed:
    pool: Rack
    stack: ExitStack

    def open_loads(self, rate: float, timeout: str) -> list[load.Load]:
        """One process behind each agent, which waits at its gate. Together they make `rate`."""
        loads = []
        for name in AGENTS:
            options: load.Options = {
                "threads": 1, "pin": False, "filled": True, "gate": True, "seed": time.monotonic_ns() % 2**31,
                "hosts": GUESTS, "rate": rate / len(AGENTS), "distribution": "zipf", "zipf": 0.8,
                "timeout": timeout, "patience": "3s", "slice": "100ms"}
            with agents.on_machine(name):
                loads.append(self.stack.enter_context(load.launched(self.pool, options)))
            loads[-1].pass_gate()
            loads[-1].await_line("opened")  # In turn, since each first looks at every page.
        return loads

    def limit_ports(self, slow: int = 0) -> None:
        for number in range(SERVERS):
            packet_ports.limit(f"s{number}", SLOW_PACKETS_PER_S if number < slow else PACKETS_PER_S)


def begin(loads: list[load.Load]) -> float:
    for each in loads:
        each.pass_gate()
    return time.monotonic()


def end(loads: list[load.Load]) -> list[load.Result]:
    for each in loads:
        each.process.terminate()
    return [each.finish(may_fail=True) for each in loads]


def seen(name: str, results: list[load.Result], start: float, stop: float) -> Figures:
    """Of the accesses that were due in that time. Those that failed are in the histograms too."""
    window = load.Window(sum((each.window("all", start, stop).counts for each in results), Counter()),
                         stop - start)
    failed = sum(piece["failed"] for each in results for piece in each.slices(start, stop))
    return {f"{name}_served_per_s": window.rate - failed / window.seconds,
            f"{name}_failed_percent": 100 * failed / window.counts.total(),
            f"{name}_p99_ms": window.quantile_us(0.99) / 1000}


def drain(bed: Bed) -> Figures:
    loads = bed.open_loads(LIGHT_RATE, "100ms")
    bed.limit_ports()
    before = packet_ports.carried()
    time.sleep(WATCH_S)
    idle = (packet_ports.carried() - before) / WATCH_S
    begin(loads)
    time.sleep(load.WARM_UP_S)
    start = time.monotonic()
    bed.pool.call("drain", "s5", "--wait")
    took = time.monotonic() - start
    time.sleep(WATCH_S)
    return {"idle_packets_per_s": idle, "drain_s": took, **seen("drain", end(loads), start, start + took + 1)}


def surge(name: str, rate: int, timeout: str, slow: int = 0) -> Callable[[Bed], Figures]:
    def run(bed: Bed) -> Figures:
        light, heavy = bed.open_loads(LIGHT_RATE, timeout), bed.open_loads(rate - LIGHT_RATE, timeout)
        bed.limit_ports(slow)
        begin(light)
        time.sleep(load.WARM_UP_S)
        start = begin(heavy)
        time.sleep(SURGE_S)
        results = end(heavy)
        recovered = start + SURGE_S + RECOVERY_S
        time.sleep(max(0, recovered + WATCH_S - time.monotonic()))
        results += end(light)
        return {**seen(name, results, start + 2, start + SURGE_S),
                **seen(f"after_{name}", results, recovered, recovered + WATCH_S)}

    return run


PARTS = {"drain": drain, "surge": surge("surge", 16_000, "3s"),
         "short_calls": surge("short_calls", 15_000, "100ms"), "slow": surge("slow", 6000, "100ms", slow=2)}


def part(name: str, arguments: argparse.Namespace) -> Figures:
    options = ["--shards", SHARDS, "--memory", "512MiB"]
    # Processes share cores here, so they must not poll.
    settings = ["busy_poll=0s", *arguments.set]
    with rack.empty_rack(plan_cores(), SERVERS, options, settings, ROOMY) as pool, ExitStack() as stack:
        packet_ports.fit(pool)
        pool.stack.callback(rack.ip, [f"link delete port-{server}" for server in pool.names("s")])
        pool.call("region", "create", REGION, "--size", program.pages(arguments, PAGES) * PAGE_BYTES)
        load.fill(pool)
        agents.start_agents(stack, pool, AGENTS, 1, ["--cache", "1MiB"])
        figures = {**PARTS[name](Bed(pool, stack)), f"{name}_evictions": pool.status()["evictions"]}
    return figures


if __name__ == "__main__":
    chosen = program.parser(__doc__, PARTS, list(PARTS)).parse_args()
    rack.enter_namespaces(as_root=True)
    program.main("ports", lambda: program.gather(chosen.parts, lambda name: part(name, chosen)),
                 ["idle_packets_per_s", "drain_failed_percent", "drain_p99_ms",
                  *(f"{name}_served_per_s" for name in PARTS if name != "drain")],
                 [f"{name}_evictions" for name in PARTS])
