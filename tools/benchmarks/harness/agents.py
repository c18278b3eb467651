"""The parts of bench_scale.py that compare programs behind agents with programs that have their own links."""

import os
import re
import statistics
import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from itertools import product
from pathlib import Path

from harness import load, machine, processes
from harness.pool import REGION, Pool, back_and_forth, filled_pool
from harness.program import Figures

RANKS = 64
MACHINES = machine.scaled(400)
RATE = machine.scaled(50_000)
RATE_APART = 5000
SHARDS = 2
WATCH_S = 3
THREADS = machine.scaled(4)
THREADS_APART = machine.scaled(6)
USUAL_POLLING = "400us"
NICE_OF_UNIT = -10
PACES: dict[str, load.Options] = {"lone": {"blocking": True}, "deep": {"depth": 16}}


@contextmanager
def on_machine(name: str) -> Iterator[None]:
    """What starts meanwhile is, or uses, the agent of that name."""
    os.environ["PAGEPOOL_AGENT"] = name
    try:
        yield
    finally:
        del os.environ["PAGEPOOL_AGENT"]


def start_agents(stack: ExitStack, pool: Pool, names: Sequence[str], threads: int,
                 options: processes.Command = ()) -> list[int]:
    """Returns their process ids, once each has joined."""
    pids = []
    # In memory, as by default. On a disk the agents' files would hold up etcd.
    state = stack.enter_context(processes.scratch_folder("/dev/shm"))
    for name in names:
        command = pool.command("agent", "--threads", threads, "--state-dir", state, *options)
        quiet = ["sh", "-c", 'exec "$@" 2>>"$0"', pool.folder / "agents.log", *command]
        with on_machine(name):
            agent = stack.enter_context(processes.running(quiet, pool.cores.clients))
        stack.callback(agent.wait)
        stack.callback(agent.terminate)
        pids.append(agent.pid)

    def have_joined() -> bool:
        listed = Counter(client["name"].rpartition(":agent:")[2].partition(".")[0]
                         for client in pool.call("hosts")["hosts"])
        return all(listed[str(pid)] == threads for pid in pids)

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


def busy_ranks(pool: Pool, name: str, agents: list[int], ranks: int, options: load.Options) -> Figures:
    with ExitStack() as stack:
        loads = start_loads(stack, pool, [name] * ranks, {"hosts": 1, "slice": "100ms", **options})
        start = time.monotonic()
        server_cores, agent_cores = processes.cores_used([pool.pids("s"), agents], WATCH_S)
        end = time.monotonic()
        sockets = links_to(pool.pid("s0"), agents + [each.process.pid for each in loads])
        window = window_of(load.stop_all(loads), start, end)
    return {"per_s": window.rate, "server_us": server_cores / window.rate * 1e6, "sockets": sockets,
            "agent_us": agent_cores / window.rate * 1e6, "p99_us": window.quantile_us(0.99)}


def prefixed(prefix: str, figures: Figures) -> Figures:
    return {f"{prefix}_{key}": value for key, value in figures.items()}


def under_each_load(pool: Pool, name: str, agents: list[int], crowds: Mapping[str, int]) -> Figures:
    figures: Figures = {}
    for (crowd, ranks), (pace, options) in product(crowds.items(), PACES.items()):
        figures |= prefixed(f"{crowd}_{pace}", busy_ranks(pool, name, agents, ranks, options))
    return figures


def crowds_of(pool: Pool, threads: int) -> dict[str, int]:
    """As many processes as leave a core for each of the agent's threads, and then far more."""
    return {"fit": max(1, len(pool.cores.clients) - threads), "crowd": RANKS}


def measure_machine(pool: Pool, name: str, agents: list[int], threads: int) -> Figures:
    with on_machine(name):
        start = [processes.BUILD / "start-ranks", pool.folder / "pool.toml", REGION, RANKS]
        starts = [float(processes.run(start, pool.cores.clients)) for _ in range(5)]
        lone = load.steady(pool, {"hosts": 1, "threads": 1, "dependent": True, "pin": False}, 2)
    return {"open_ms": statistics.median(starts), "open_worst_ms": max(starts),
            "lone_read_us": lone["p50_us"], **under_each_load(pool, name, agents, crowds_of(pool, threads))}


@contextmanager
def pool_with_wide_machine(pages: int, settings: list[str]) -> Iterator[Pool]:
    """It has no spare server, so the programs get those cores too."""
    with filled_pool(pages, settings) as pool:
        pool.cores = replace(pool.cores, clients=sorted({*pool.cores.clients, *pool.cores.servers[-1]}))
        yield pool


def set_clients_polling(pool: Pool, limit: str) -> None:
    """For the agents and programs that start from now on. The servers have read the file already."""
    file = pool.folder / "pool.toml"
    text = re.sub(r"(?m)^(# *)?busy_poll =.*\n", "", file.read_text())
    file.write_text(text.replace("[settings]\n", f'[settings]\nbusy_poll = "{limit}"\n'))


def ratios(figures: Figures, over: str, under: str, ending: str) -> Figures:
    return {f"{key}_ratio": value / figures[under + key.removeprefix(over)]
            for key, value in figures.items() if key.startswith(over) and key.endswith(ending)}


def one_machine(pages: int, settings: list[str], threads: int = THREADS) -> Figures:
    """Processes with their own links, and then behind an agent."""
    with pool_with_wide_machine(pages, settings) as pool, ExitStack() as stack:
        figures = prefixed("direct", measure_machine(pool, "none", [], threads))
        (agent,) = start_agents(stack, pool, ["one"], threads)
        figures["agent_alone_cores"] = precise_cores(agent)
        figures |= prefixed("agent", measure_machine(pool, "one", [agent], threads))
        with on_machine("one"), load.launched(pool, {"hosts": RANKS, "threads": 1, "gate": True}) as idle:
            idle.await_line("connected")
            figures["agent_idle_cores"] = precise_cores(agent)
    extra_us = figures["agent_lone_read_us"] - figures["direct_lone_read_us"]
    return figures | ratios(figures, "agent", "direct", "per_s") | {"agent_lone_read_extra_us": extra_us}


def set_apart(pool: Pool, count: int) -> tuple[Pool, Pool]:
    """The same pool twice: for what starts on so many of the clients' cores, and on the rest."""
    cores = pool.cores.clients
    apart, rest = (replace(pool.cores, clients=part or cores) for part in (cores[:count], cores[count:]))
    return replace(pool, cores=apart), replace(pool, cores=rest)


def favoured(pages: int, settings: list[str]) -> Figures:
    """An agent with its systemd unit's priority, and then a larger one on cores of its own."""
    with pool_with_wide_machine(pages, settings) as pool:
        crowds = crowds_of(pool, THREADS_APART)
        figures = prefixed("own_links", under_each_load(pool, "none", [], crowds))
        with ExitStack() as stack:
            (agent,) = start_agents(stack, pool, ["nice"], THREADS)
            for thread in os.listdir(f"/proc/{agent}/task"):
                os.setpriority(os.PRIO_PROCESS, int(thread), NICE_OF_UNIT)
            figures |= prefixed("nice", under_each_load(pool, "nice", [agent], crowds))
        with ExitStack() as stack:
            apart, rest = set_apart(pool, THREADS_APART)
            agents = start_agents(stack, apart, ["apart"], THREADS_APART)
            figures |= prefixed("apart", under_each_load(rest, "apart", agents, crowds))
    for way in ("nice", "apart"):
        figures |= ratios(figures, way, "own_links", "per_s")
    return figures


def server_cost(pages: int, settings: list[str], threads: int = THREADS) -> Figures:
    """The same loads on servers that do not poll, so that all their CPU time is work."""
    with pool_with_wide_machine(pages, [*settings, "busy_poll=0s"]) as pool, ExitStack() as stack:
        set_clients_polling(pool, USUAL_POLLING)
        crowds = crowds_of(pool, threads)
        figures = prefixed("cost_direct", under_each_load(pool, "none", [], crowds))
        agents = start_agents(stack, pool, ["one"], threads)
        figures |= prefixed("cost_agent", under_each_load(pool, "one", agents, crowds))
    return figures | ratios(figures, "cost_agent", "cost_direct", "server_us")


def beside_computing(pages: int, settings: list[str], threads: int = THREADS) -> Figures:
    """An agent and guests that may poll, and then ones that always sleep, while every core has other work."""
    figures: Figures = {}
    with pool_with_wide_machine(pages, settings) as pool, ExitStack() as computing:
        for core in pool.cores.clients:
            computing.enter_context(processes.running(["sh", "-c", "while :; do :; done"], [core]))
        for name, limit in (("polling", USUAL_POLLING), ("sleeping", "0s")):
            set_clients_polling(pool, limit)
            with ExitStack() as stack:
                agents = start_agents(stack, pool, [name], threads)
                figures |= prefixed(name, under_each_load(pool, name, agents, crowds_of(pool, threads)))
    return figures | ratios(figures, "polling", "sleeping", "per_s")


def drain_under(whole: Pool, move: tuple[str, str], names: Sequence[str], agents: list[int],
                clients: int) -> Figures:
    apart, pool = set_apart(whole, 2)
    with ExitStack() as stack:
        options = {"hosts": clients, "rate": RATE / len(names), "slice": "100ms"}
        loads = start_loads(stack, pool, names, options)
        options |= {"rate": RATE_APART, "seed": len(names)}
        loads_apart = start_loads(stack, apart, ["apart"], options)
        begun = time.monotonic()
        groups = [pool.pids("d"), agents, [each.process.pid for each in loads]]
        figures: Figures = {"clients": len(names) * clients,
                            "server_sockets": max(sockets_of(pid) for pid in pool.pids("s"))}
        cores = processes.cores_used(groups, WATCH_S)
        figures.update(zip(("directory_cores", "agent_cores", "host_cores"), cores))
        sent = pool.pages_sent()
        start = time.monotonic()
        pool.replace(*move)
        end = time.monotonic()
        figures["drain_pages_per_s"] = (pool.pages_sent() - sent) / (end - start)
        *crowd, alone = load.stop_all(loads + loads_apart)
    for who, results in (("", crowd), ("apart_", [alone])):
        figures[f"{who}steady_p99_us"] = window_of(results, begun, begun + WATCH_S).quantile_us(0.99)
        figures[f"{who}drain_p99_us"] = window_of(results, start, end).quantile_us(0.99)
    return figures


def many_machines(pages: int, settings: list[str], threads: int = 1) -> Figures:
    """The same drain and load from each machine: one direct client, one guest of its agent, and then 64.

    The machines crowd each other off their cores, so one more has two to itself."""
    names = [f"m{number}" for number in range(MACHINES)]
    with filled_pool(pages, settings, SHARDS) as pool, ExitStack() as stack:
        moves = back_and_forth(pool)
        figures = prefixed("few", drain_under(pool, next(moves), names, [], 1))
        apart, rest = set_apart(pool, 2)
        agents = start_agents(stack, rest, names, threads)
        start_agents(stack, apart, ["apart"], threads)
        figures |= prefixed("single", drain_under(pool, next(moves), names, agents, 1))
        figures |= prefixed("guests", drain_under(pool, next(moves), names, agents, RANKS))
    for ending in ("drain_pages_per_s", "p99_us"):
        figures |= ratios(figures, "guests", "few", ending)
    return figures
