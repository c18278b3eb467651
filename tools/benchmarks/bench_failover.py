"""Kills and stops parts of a loaded pool, overloads it and leaves it idle. Each part has a fresh pool."""

import argparse
import signal
import time
from collections.abc import Callable

from harness import load, machine, outage, processes, program
from harness.machine import PAGE_BYTES
from harness.pool import Pool, back_and_forth, filled_pool
from harness.program import Figures

PAGES = 1_000_000
HOSTS = 400
PAUSED_HOSTS = 10
RATE = machine.scaled(200_000)
LOAD = {"hosts": HOSTS, "rate": RATE}

HEADLINES = (
    "kill_gap_ms",
    "silent_gap_ms",
    "repair_mb_s",
    "directory_gap_ms",
    "paused_hosts_drain_ratio",
    "overload_kept",
    "overload_growth_mb",
    "overload_evictions",
    "recovery_ms",
    "idle_cores",
)


def fail_server(pool: Pool, number: int, options: load.Options) -> tuple[load.Result, float, float]:
    """Returns what the hosts saw, the time of the fault and the time at which the repair was over."""
    with load.under_load(pool, {**options, "watch": "s0"}) as traffic:
        time.sleep(2)
        fault = pool.signal("s0", number)
        repaired = pool.await_repair()
        time.sleep(2)
        return traffic.stop(), fault, repaired


def kill(pool: Pool) -> Figures:
    result, fault, repaired = fail_server(pool, signal.SIGKILL, LOAD)
    return {
        "kill_gap_ms": outage.gap_ms(result, fault),
        "repair_s": repaired - fault,
        "repair_mb_s": pool.pages_sent() * PAGE_BYTES / 1e6 / (repaired - fault),
    }


def silence(pool: Pool) -> Figures:
    result, fault, _ = fail_server(pool, signal.SIGSTOP, LOAD)
    pool.signal("s0", signal.SIGKILL)
    return {"silent_gap_ms": outage.gap_ms(result, fault)}


def directory(pool: Pool) -> Figures:
    """From the kill until the new leader is seen to have moved pages itself."""
    old, new = next(back_and_forth(pool))

    def copies_left() -> int:
        return int(pool.server(old)["drain"]["copies_left"])

    with load.under_load(pool, LOAD) as traffic:
        # At this rate the drain takes ten seconds, and so is still under way.
        pool.call("replace", old, new, "--rate", pool.server(old)["copies"] * PAGE_BYTES // 10)
        time.sleep(1)
        fault = pool.signal(pool.status()["leader"], signal.SIGKILL)
        inherited = copies_left()
        resumed = processes.wait_until(lambda: copies_left() < inherited, "moves to resume", 60)
        traffic.stop()
    return {"directory_gap_ms": (resumed - fault) * 1000}


def paused_hosts(pool: Pool) -> Figures:
    """The first drain only warms up. The order of the rest gives each case both directions."""
    few = {
        "hosts": PAUSED_HOSTS,
        "rate": RATE * PAUSED_HOSTS / HOSTS,
        "threads": 1,
        "pin": False,
        "sole_writer": False,
    }
    many = {"hosts": HOSTS - PAUSED_HOSTS, "rate": RATE - few["rate"], "sole_writer": False}
    seconds: dict[str, list[float]] = {"warm_up": [], "running": [], "paused": []}
    with load.under_load(pool, many) as traffic, load.under_load(pool, few) as sleepers:
        for case, (old, new) in zip(
            ("warm_up", "running", "paused", "paused", "running"), back_and_forth(pool)
        ):
            time.sleep(2)  # Every host comes to hold mappings on the server.
            sleepers.process.send_signal(signal.SIGSTOP if case == "paused" else signal.SIGCONT)
            start = time.monotonic()
            pool.replace(old, new)
            seconds[case].append(time.monotonic() - start)
            sleepers.process.send_signal(signal.SIGCONT)
        traffic.stop()
        sleepers.stop(may_fail=True)
    return {"paused_hosts_drain_ratio": sum(seconds["paused"]) / sum(seconds["running"]), "drains_s": seconds}


def peak_rate(pool: Pool) -> float:
    return max(load.steady(pool, {"hosts": HOSTS, "depth": depth}, 2)["accesses_per_s"] for depth in (1, 4))


def overload(pool: Pool) -> Figures:
    peak = peak_rate(pool)
    servers = pool.pids("s")
    before = [processes.resident_bytes(pid) for pid in servers]
    with load.under_load(pool, {"hosts": HOSTS, "rate": 2 * peak, "patience": 0}) as traffic:
        growth = 0
        for _ in range(80):
            time.sleep(0.1)
            growth = max(
                growth, *(processes.resident_bytes(pid) - size for pid, size in zip(servers, before))
            )
        report = traffic.stop(may_fail=True).report
    return {
        "overload_peak_per_s": peak,
        "overload_kept": report["accesses_per_s"] / peak,
        "overload_offered": (report["completed"] + report["failed"]) / report["duration_s"] / peak,
        "overload_growth_mb": growth / 1e6,
        "overload_evictions": pool.status()["evictions"],
        "overload_statuses": report["statuses"],
    }


def recovery(pool: Pool) -> Figures:
    """Until the end of the last 100 ms in which p99 was over twice its level before the kill."""
    rate = 0.7 * peak_rate(pool)
    result, fault, repaired = fail_server(pool, signal.SIGKILL, {"hosts": HOSTS, "rate": rate})
    level = result.window("all", fault - 2, fault - 0.1).quantile_us(0.99)
    timeline = [(moment - fault, p99) for moment, p99 in result.timeline("all", 0.99, fault)]
    return {
        "recovery_ms": 1000
        * max((moment + 0.1 for moment, p99 in timeline if not p99 <= 2 * level), default=0),
        "recovery_load_per_s": rate,
        "recovery_p99_us_before": level,
        "recovery_repair_s": repaired - fault,
        "recovery_observed_ms": 1000 * (result.end - fault),
        "recovery_p99_timeline": timeline,
    }


def idle(pool: Pool) -> Figures:
    with_none, etcd = processes.cores_used([pool.pids(), pool.pids("etcd")], 4)
    with load.launched(pool, {"hosts": HOSTS, "gate": True}) as hosts:
        hosts.await_line("connected")
        time.sleep(1)
        with_hosts, of_hosts = processes.cores_used([pool.pids(), [hosts.process.pid]], 4)
    return {
        "idle_cores": with_none,
        "idle_etcd_cores": etcd,
        "idle_cores_with_hosts": with_hosts,
        "idle_host_cores": of_hosts,
    }


# With the shards of each server. With one, the generator can outrun the pool.
PARTS: dict[str, tuple[Callable[[Pool], Figures], int]] = {
    "kill": (kill, 4),
    "silence": (silence, 4),
    "directory": (directory, 4),
    "paused-hosts": (paused_hosts, 4),
    "overload": (overload, 1),
    "recovery": (recovery, 1),
    "idle": (idle, 4),
}


def measure(arguments: argparse.Namespace) -> Figures:
    pages = program.pages(arguments, PAGES)

    def on_fresh_pool(name: str) -> Figures:
        part, shards = PARTS[name]
        with filled_pool(pages, arguments.set, shards) as pool:
            return part(pool)

    return {"pages": pages, "load_per_s": RATE, **program.gather(arguments.parts, on_fresh_pool)}


if __name__ == "__main__":
    chosen = program.parser(__doc__, PARTS, list(PARTS)).parse_args()
    program.main("failover", lambda: measure(chosen), HEADLINES, faults=["overload_evictions"])
