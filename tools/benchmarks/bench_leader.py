"""What 320 idle servers of eight shards cost the directory's leader: at rest, for each client that comes and
goes, and when a standby takes over. Four cores are enough."""

import argparse
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

from harness import machine, processes, program
from harness.machine import Cores
from harness.pool import Pool, empty_pool
from harness.program import Figures

# `pagepool up` starts these, and they have one shard each.
REAL_SERVERS = 2
IDLE_SERVERS = processes.BUILD / "idle-servers"
WINDOW_S = 4
JOINERS = 8
HEADLINES = ("idle_leader_share", "join_leader_ms", "join_ms", "new_leader_s", "new_leader_cpu_s")


def thread_seconds(pid: int) -> float:
    return sum(processes.thread_seconds(pid))


def is_settled(pool: Pool, servers: int) -> bool:
    try:
        status = pool.call("status", "--check")
    except processes.Failure:
        return False
    return len([each for each in status["servers"] if each["state"] == "up" and each["in_touch"]]) == servers


def idle_share(leader: int) -> float:
    start, before = time.monotonic(), thread_seconds(leader)
    time.sleep(WINDOW_S)
    return (thread_seconds(leader) - before) / (time.monotonic() - start)


def joins(pool: Pool, leader: int) -> Figures:
    """Through an agent, since a direct client would dial every shard. It is a small difference of two large
    times, so the idle share is taken on both sides."""

    def keep_joining(end: float) -> int:
        made = 0
        while time.monotonic() < end:
            pool.call("region", "list")
            made += 1
        return made

    with processes.running(pool.command("agent", "--state-dir", pool.folder), pool.cores.control):
        processes.wait_until(lambda: pool.call("hosts")["hosts"], "the agent")
        time.sleep(2)
        idle = idle_share(leader)
        start, before = time.monotonic(), thread_seconds(leader)
        with ThreadPoolExecutor(JOINERS) as joiners:
            made = sum(joiners.map(keep_joining, [start + WINDOW_S] * JOINERS))
        took, used = time.monotonic() - start, thread_seconds(leader) - before
        idle = (idle + idle_share(leader)) / 2
    return {"join_leader_ms": (used - idle * took) / made * 1e3, "join_ms": took * JOINERS / made * 1e3}


def failover(pool: Pool, leader: str, servers: int) -> Figures:
    before = {name: thread_seconds(pool.pid(name)) for name in pool.names("d") if name != leader}
    killed = pool.signal(leader, signal.SIGKILL)
    settled = processes.wait_until(partial(is_settled, pool, servers), "a new leader", 30)
    status = pool.status()
    return {"new_leader_s": settled - killed,
            "new_leader_cpu_s": thread_seconds(pool.pid(status["leader"])) - before[status["leader"]],
            "evictions": status["evictions"]}


def measure(arguments: argparse.Namespace) -> Figures:
    own, control, *others = machine.ALLOWED[:4]
    cores = Cores(servers=[[control]], clients=others, control=[control])
    servers = arguments.servers + REAL_SERVERS
    with ExitStack() as stack:
        pool = stack.enter_context(empty_pool(cores, REAL_SERVERS, ["--memory", "32MiB"], arguments.set))
        for name in pool.names("d"):
            processes.confine(pool.pid(name), [own])
        for part, core in enumerate(others):
            first, end = (arguments.servers * edge // len(others) for edge in (part, part + 1))
            command = [IDLE_SERVERS, pool.folder / "pool.toml", first, end, arguments.shards]
            stack.enter_context(processes.running(command, [core]))
        processes.wait_until(partial(is_settled, pool, servers), "the servers")
        time.sleep(2)
        leader = pool.status()["leader"]
        parts: dict[str, Callable[[], Figures]] = {
            "idle": lambda: {"idle_leader_share": idle_share(pool.pid(leader))},
            "joins": partial(joins, pool, pool.pid(leader)),
            "failover": partial(failover, pool, leader, servers),
        }
        figures = program.gather(list(parts), lambda name: parts[name]())
    return figures


if __name__ == "__main__":
    parser = program.parser(__doc__)
    parser.add_argument("--servers", type=int, default=320)
    parser.add_argument("--shards", type=int, default=8)
    program.main("leader", partial(measure, parser.parse_args()), HEADLINES, faults=["evictions"])
