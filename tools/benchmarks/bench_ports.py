"""Sixteen servers whose ports are short of packets meet a drain, a kill, a surge or a fault. Needs root."""

import argparse
import re
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from signal import SIGKILL

from harness import agents, census, crowd, load, machine, packet_ports, processes, program, rack, stalls
from harness.machine import PAGE_BYTES, Cores
from harness.program import Figures
from harness.rack import Link, Rack

PAGES = 65_536
SERVERS = 16
GENERATORS = 16
GUESTS = 8
PACKETS_PER_S = 8000
SLOW_PACKETS_PER_S = 5000
LIGHT_RATE = 1000
DRAINED = ("s5", "s9", "s12")
SURGE_S = 12
RELIEF_S = 30
RECOVERY_S = 5
WATCH_S = 4
ROOMY = Link("100gbit", "16mb", "64mb")

# Those that are missed are named, but do not fail the run.
AT_MOST = {"idle_packets_per_s": 1200, "drain_failed_percent": 0, "drain_p99_ms": 20,
           "kill_failed_percent": 0, "repair_p99_ms": 20, "after_surge_p99_ms": 20,
           "after_short_calls_p99_ms": 20, "relieved_failed_percent": 0, "hung_evicted_s": 1.2}
AT_LEAST = {"surge_served_per_s": 13_500, "short_calls_served_per_s": 0.9 * 13_500}


def plan_cores() -> Cores:
    """Servers have cores of their own, so that the clients' retries cannot starve them."""
    cores = machine.ALLOWED
    edge = 1 + len(cores) * 11 // 20
    return Cores([cores[1:edge]], cores[:1], cores[edge:])


@dataclass
class Bed:
    pool: Rack
    stack: ExitStack
    agents: list[str]
    takes_census: bool

    def open_loads(self, rate: float, timeout: str = "100ms") -> list[load.Load]:
        """Generators that wait at their gates. Together they make `rate`, through all agents."""
        loads = []
        for number in range(min(GENERATORS, len(self.agents))):
            names = self.agents[number::GENERATORS]
            options: load.Options = {
                "threads": 1, "pin": False, "filled": True, "gate": True, "seed": time.monotonic_ns() % 2**31,
                "hosts": GUESTS * len(names), "rate": rate * len(names) / len(self.agents),
                "distribution": "zipf", "zipf": 0.8, "timeout": timeout, "patience": "3s", "slice": "100ms"}
            share = crowd.Share(self.pool, self.pool.cores, 0, 1, names)
            loads.append(self.stack.enter_context(load.launched(share, options)))
            loads[-1].pass_gate()
        for each in loads:
            each.await_line("opened")
        return loads

    def limit_ports(self, slow: int = 0) -> None:
        for number in range(SERVERS):
            packet_ports.limit(f"s{number}", SLOW_PACKETS_PER_S if number < slow else PACKETS_PER_S)

    def begin_light_load(self) -> list[load.Load]:
        loads = self.open_loads(LIGHT_RATE)
        self.limit_ports()
        begin(loads)
        time.sleep(load.WARM_UP_S)
        return loads

    @contextmanager
    def counted(self, title: str, server: str = "s0") -> Iterator[None]:
        """With --census, shows the packets at that server's port, the busiest other, and the loopback."""
        devices = [*(f"port-s{number}" for number in range(SERVERS)), "lo"] if self.takes_census else []
        with census.taken(devices) as counts:
            start = time.monotonic()
            yield
            seconds = time.monotonic() - start
        if counts:
            census.show(f"{title}, {server}", counts.pop(f"port-{server}"), seconds)
            census.show(f"{title}, agents and directories", counts.pop("lo"), seconds)
            busiest = max(counts, key=lambda device: counts[device].total())
            census.show(f"{title}, busiest other ({busiest})", counts[busiest], seconds)
            census.show(f"{title}, all others", sum(counts.values(), Counter()), seconds)

    def evicted(self) -> list[str]:
        logs = "".join(file.read_text() for file in self.pool.folder.glob("d?.log"))
        return re.findall(r"evicting (\w+)", logs)


def begin(loads: list[load.Load]) -> float:
    for each in loads:
        each.pass_gate()
    return time.monotonic()


def end(loads: list[load.Load]) -> list[load.Result]:
    for each in loads:
        each.process.terminate()
    return [each.finish(may_fail=True) for each in loads]


def seen(name: str, results: list[load.Result], *spans: tuple[float, float]) -> Figures:
    """Of the accesses that were due in those times. Those that failed are in the histograms too."""
    counts = (each.window("all", *span).counts for each in results for span in spans)
    window = load.Window(sum(counts, Counter()), sum(stop - start for start, stop in spans))
    failed = sum(piece["failed"] for each in results for span in spans for piece in each.slices(*span))
    dropped = min(failed, sum(each.report["dropped"] for each in results))  # These are in no histogram.
    return {f"{name}_served_per_s": window.rate - (failed - dropped) / window.seconds,
            f"{name}_failed_percent": 100 * failed / (window.counts.total() + dropped),
            f"{name}_p99_ms": window.quantile_us(0.99) / 1000,
            f"{name}_longest_ms": window.quantile_us(1) / 1000}


def idle(bed: Bed) -> Figures:
    bed.open_loads(LIGHT_RATE)
    bed.limit_ports()
    time.sleep(load.WARM_UP_S)
    with bed.counted("idle"):
        before, start = packet_ports.carried(), time.monotonic()
        time.sleep(2 * WATCH_S)
        return {"idle_packets_per_s": (packet_ports.carried() - before) / (time.monotonic() - start)}


def drain(bed: Bed) -> Figures:
    loads = bed.begin_light_load()
    with bed.counted("before", DRAINED[0]):
        time.sleep(WATCH_S / 2)
        before = (time.monotonic() - WATCH_S / 2, time.monotonic())
    spans = []
    for name in DRAINED:
        with bed.counted("drain", name):
            start = time.monotonic()
            bed.pool.call("drain", name, "--wait")
            spans.append((start, time.monotonic()))
        time.sleep(WATCH_S)
    results = end(loads)
    each = [f"{seen('', results, span)['_p99_ms']:.1f} ms for {span[1] - span[0]:.1f} s" for span in spans]
    print("p99 of each drain:", ", ".join(each))
    return {"drain_s": max(stop - start for start, stop in spans), **seen("before_drain", results, before),
            **seen("drain", results, *spans)}


def kill(bed: Bed) -> Figures:
    loads = bed.begin_light_load()
    with bed.counted("kill"):
        killed = bed.pool.signal(DRAINED[0], SIGKILL)
        repaired = bed.pool.await_repair()
    time.sleep(WATCH_S)
    results = end(loads)
    # By then the failover is over.
    return {"repair_s": repaired - killed, **seen("kill", results, (killed, repaired)),
            **seen("repair", results, (min(killed + 0.5, repaired - 0.1), repaired))}


def surge(name: str, rate: int, timeout: str) -> Callable[[Bed], Figures]:
    def run(bed: Bed) -> Figures:
        light, heavy = bed.open_loads(LIGHT_RATE, timeout), bed.open_loads(rate - LIGHT_RATE, timeout)
        bed.limit_ports()
        begin(light)
        time.sleep(load.WARM_UP_S)
        start = begin(heavy)
        time.sleep(SURGE_S - 1)
        with bed.counted(name):
            time.sleep(1)
            for each in heavy:
                each.process.terminate()
        recovered = start + SURGE_S + RECOVERY_S
        time.sleep(max(0, recovered + WATCH_S - time.monotonic()))
        results = [each.finish(may_fail=True) for each in heavy] + end(light)
        return {**seen(name, results, (start + 2, start + SURGE_S)),
                **seen(f"after_{name}", results, (recovered, recovered + WATCH_S))}

    return run


def slow(bed: Bed) -> Figures:
    loads = bed.open_loads(6000)
    bed.limit_ports(slow=2)
    start = begin(loads)
    time.sleep(RELIEF_S + WATCH_S)
    results = end(loads)
    return {**seen("slow", results, (start + 2, start + SURGE_S)),
            **seen("relieved", results, (start + RELIEF_S, start + RELIEF_S + WATCH_S))}


def hung(bed: Bed) -> Figures:
    loads = bed.begin_light_load()
    pid = bed.pool.pid(DRAINED[0])
    threads = [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()
               if (task / "comm").read_text().startswith("shard")]
    with stalls.hanging(threads[-1]):
        start = time.monotonic()
        evicted = processes.wait_until(bed.evicted, "the hung shard's eviction", 30)
        time.sleep(WATCH_S)
        return {"hung_evicted_s": evicted - start, **seen("hung", end(loads), (start, evicted + 1))}


PARTS = {"idle": idle, "drain": drain, "kill": kill, "surge": surge("surge", 16_000, "3s"),
         "short_calls": surge("short_calls", 15_000, "100ms"), "slow": slow, "hung": hung}
MAY_BE_EVICTED = {"kill": DRAINED[:1], "hung": DRAINED[:1], "slow": ("s0", "s1")}


def part(name: str, arguments: argparse.Namespace) -> Figures:
    pages = program.pages(arguments, PAGES)
    options = ["--shards", arguments.shards, "--memory", max(2**29, pages * PAGE_BYTES // 4)]
    # Processes share cores here, so they must not poll.
    settings = ["busy_poll=0s", *arguments.set]
    with rack.empty_rack(plan_cores(), SERVERS, options, settings, ROOMY) as pool, ExitStack() as stack:
        packet_ports.fit(pool)
        pool.call("region", "create", crowd.REGION, "--size", pages * PAGE_BYTES)
        load.fill(crowd.Share(pool, pool.cores, 0, 1))
        bed = Bed(pool, stack, [f"a{number}" for number in range(arguments.agents)], arguments.census)
        agents.start_agents(stack, pool, bed.agents, 1, ["--cache", "1MiB"])
        figures = PARTS[name](bed)
        healthy = [server for server in bed.evicted() if server not in MAY_BE_EVICTED.get(name, ())]
    return {**figures, f"{name}_healthy_evicted": len(healthy)}


def measure(arguments: argparse.Namespace) -> Figures:
    figures = program.gather(arguments.parts, lambda name: part(name, arguments))
    missed = [key for key, value in figures.items()
              if not AT_LEAST.get(key, value) <= value <= AT_MOST.get(key, value)]
    return {**figures, "targets_missed": " ".join(missed) or "none"}


if __name__ == "__main__":
    parser = program.parser(__doc__, PARTS, list(PARTS))
    parser.add_argument("--agents", type=int, default=64, help="default: %(default)s")
    parser.add_argument("--shards", type=int, default=8, help="of each server; default: %(default)s")
    parser.add_argument("--census", action="store_true", help="count the packets by kind")
    chosen = parser.parse_args()
    rack.enter_namespaces(as_root=True)
    program.main("ports", lambda: measure(chosen), [*AT_MOST, *AT_LEAST, "targets_missed"],
                 [f"{name}_healthy_evicted" for name in PARTS])
