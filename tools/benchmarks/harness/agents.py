"""The parts of bench_scale.py that compare programs behind agents with programs that have their own links."""

import os
import statistics
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness import load, machine, processes
from harness.pool import REGION, Pool, back_and_forth, filled_pool
from harness.program import Figures

RANKS = 64
MACHINES = machine.scaled(400)
RATE = machine.scaled(50_000)
SHARDS = 2
WATCH_S = 3


@contextmanager
def on_machine(name: str) -> Iterator[None]:
    """What starts meanwhile is, or uses, the agent of that name."""
    os.environ["PAGEPOOL_AGENT"] = name
    try:
        yield
    finally:
        del os.environ["PAGEPOOL_AGENT"]


def start_agents(stack: ExitStack, pool: Pool, names: Sequence[str]) -> list[int]:
    """Returns their process ids, once each has joined."""
    pids = []
    for name in names:
        quiet = ["sh", "-c", 'exec "$@" 2>>"$0"', pool.folder / "agents.log", *pool.command("agent")]
        with on_machine(name):
            agent = stack.enter_context(processes.running(quiet, pool.cores.hosts))
        stack.callback(agent.wait)
        stack.callback(agent.terminate)
        pids.append(agent.pid)

    def have_joined() -> bool:
        listed = {host["name"].rpartition(":agent:")[2] for host in pool.call("hosts")["hosts"]}
        return listed >= set(map(str, pids))

    processes.wait_until(have_joined, "the agents")
    time.sleep(1)
    return pids


def start_loads(stack: ExitStack, pool: Pool, names: Sequence[str], options: load.Options) -> list[load.Load]:
    """A process on each of these machines, warmed up."""
    loads = []
    for seed, name in enumerate(names):
        with on_machine(name):
            chosen: load.Options = {"threads": 1, "pin": False, "filled": True, "gate": True, "seed": seed,
                                    **options}
            loads.append(stack.enter_context(load.launched(pool, chosen)))
        loads[-1].pass_gate()
    for each in loads:
        each.await_line("opened")
    for each in loads:
        each.pass_gate()
    time.sleep(load.WARM_UP_S)
    return loads


def window_of(results: list[load.Result], start: float, end: float) -> load.Window:
    counts = (each.window("all", start, end).counts for each in results)
    return load.Window(sum(counts, Counter()), end - start)


def sockets_of(pid: int) -> int:
    return len(os.listdir(f"/proc/{pid}/fd"))


def links_to(server: int, pids: Sequence[int]) -> int:
    """Those of these processes alone, because the links between servers come and go."""

    def owned_by(owners: Sequence[int]) -> list[list[str]]:
        files = {str(file.resolve().name) for pid in owners for file in Path(f"/proc/{pid}/fd").iterdir()}
        rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
        return [row for row in rows if f"socket:[{row[9]}]" in files]

    listening = {row[1] for row in owned_by([server]) if row[3] == "0A"}
    return len({row[9] for row in owned_by(pids) if row[2] in listening})


def precise_cores(pid: int) -> float:
    """For a process that uses too little to show in clock ticks."""

    def seconds() -> float:
        threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
        return sum(int(file.read_text().split()[0]) for file in threads) / 1e9

    before = seconds()
    time.sleep(WATCH_S)
    return (seconds() - before) / WATCH_S


def busy_ranks(pool: Pool, name: str, agents: list[int], options: load.Options) -> Figures:
    with ExitStack() as stack:
        loads = start_loads(stack, pool, [name] * RANKS, {"hosts": 1, **options})
        start = time.monotonic()
        (server_cores,) = processes.cores_used([pool.pids("s")], WATCH_S)
        end = time.monotonic()
        sockets = links_to(pool.pid("s0"), agents + [each.process.pid for each in loads])
        window = window_of(load.stop_all(loads), start, end)
    return {"per_s": window.rate, "server_us": server_cores / window.rate * 1e6, "sockets": sockets,
            "p99_us": window.quantile_us(0.99)}


def measure_machine(pool: Pool, name: str, agents: list[int]) -> Figures:
    with on_machine(name):
        start = [processes.BUILD / "start-ranks", pool.folder / "pool.toml", REGION, RANKS]
        starts = [float(processes.run(start, pool.cores.hosts)) for _ in range(5)]
        lone = load.steady(pool, {"hosts": 1, "threads": 1, "dependent": True, "pin": False}, 2)
    figures = {"open_ms": statistics.median(starts), "open_worst_ms": max(starts),
               "lone_read_us": lone["p50_us"]}
    busy = busy_ranks(pool, name, agents, {"blocking": True})
    deep = busy_ranks(pool, name, agents, {"depth": 16})
    figures["added_sockets"] = busy.pop("sockets")
    del deep["sockets"]
    return figures | {f"busy_{key}": value for key, value in busy.items()} | {
        f"deep_{key}": value for key, value in deep.items()}


def one_machine(pages: int, settings: list[str]) -> Figures:
    """64 processes with their own links, and then behind an agent."""
    with filled_pool(pages, settings) as pool, ExitStack() as stack:
        figures = {f"direct_{key}": value for key, value in measure_machine(pool, "none", []).items()}
        (agent,) = start_agents(stack, pool, ["one"])
        figures["agent_alone_cores"] = precise_cores(agent)
        figures |= {f"agent_{key}": value for key, value in measure_machine(pool, "one", [agent]).items()}
        with on_machine("one"), load.launched(pool, {"hosts": RANKS, "threads": 1, "gate": True}) as idle:
            idle.await_line("connected")
            figures["agent_idle_cores"] = precise_cores(agent)
    extra_us = figures["agent_lone_read_us"] - figures["direct_lone_read_us"]
    return figures | {"agent_lone_read_extra_us": extra_us}


def drain_under(pool: Pool, move: tuple[str, str], names: Sequence[str], clients: int) -> Figures:
    with ExitStack() as stack:
        options = {"hosts": clients, "rate": RATE / len(names), "slice": "100ms"}
        loads = start_loads(stack, pool, names, options)
        begun = time.monotonic()
        (directory_cores,) = processes.cores_used([pool.pids("d")], WATCH_S)
        figures = {"clients": len(names) * clients, "client_processes": len(names),
                   "server_sockets": max(sockets_of(pid) for pid in pool.pids("s")),
                   "directory_cores": directory_cores}
        sent = pool.pages_sent()
        start = time.monotonic()
        pool.replace(*move)
        end = time.monotonic()
        figures["drain_pages_per_s"] = (pool.pages_sent() - sent) / (end - start)
        results = load.stop_all(loads)
    return figures | {"steady_p99_us": window_of(results, begun, begun + WATCH_S).quantile_us(0.99),
                      "drain_p99_us": window_of(results, start, end).quantile_us(0.99)}


def many_machines(pages: int, settings: list[str]) -> Figures:
    """The same drain and the same load, from one client on each machine and then from 64 behind its agent."""
    names = [f"m{number}" for number in range(MACHINES)]
    with filled_pool(pages, settings, SHARDS) as pool, ExitStack() as stack:
        moves = back_and_forth(pool)
        few = drain_under(pool, next(moves), names, 1)
        start_agents(stack, pool, names)
        many = drain_under(pool, next(moves), names, RANKS)
    ratios = {f"guests_{key}_ratio": many[key] / few[key] for key in ("drain_pages_per_s", "drain_p99_us")}
    return ratios | {f"{prefix}_{key}": value for prefix, found in (("few", few), ("guests", many))
                     for key, value in found.items()}
