"""Kills and stops parts of a loaded pool, overloads it and leaves it idle. Each part has a fresh pool."""

import argparse
import signal
import time
from collections.abc import Callable

from harness import load, machine, outage, processes, program, rack
from harness.machine import PAGE_BYTES
from harness.pool import Pool, back_and_forth
from harness.program import Figures
from harness.testbed import LOOPBACK, Testbed

PAGES = 1_000_000
CLIENTS = 400
CROWD = machine.scaled(3000)
PAUSED_CLIENTS = 10
RATE = machine.scaled(200_000)
DRAIN_RATE = 200_000_000
LOAD = {"hosts": CLIENTS, "rate": RATE}

HEADLINES = (
    "kill_gap_ms",
    "silent_gap_ms",
    "cut_gap_ms",
    "repair_mb_s",
    "return_copied_share",
    "return_whole_s",
    "directory_gap_ms",
    "paused_hosts_drain_ratio",
    "busy_rate_share",
    "deep_rate_share",
    "overload_kept",
    "overload_growth_mb",
    "overload_evictions",
    "crowd_kept",
    "peak_repair_share",
    "recovery_ms",
    "idle_cores",
)


def fail_server(pool: Pool, harm: Callable[[], float], options: load.Options,
                may_fail: bool = False) -> tuple[load.Result, float, float]:
    """Returns what the clients saw, the time of the fault and the time at which the repair was over."""
    with load.under_load(pool, {**options, "watch": "s0"}) as traffic:
        time.sleep(2)
        fault = harm()
        repaired = pool.await_repair()
        time.sleep(2)
        return traffic.stop(may_fail), fault, repaired


def kill_server(pool: Pool, options: load.Options,
                may_fail: bool = False) -> tuple[load.Result, float, float]:
    return fail_server(pool, lambda: pool.signal("s0", signal.SIGKILL), options, may_fail)


def repair_mb_s(pool: Pool, seconds: float) -> float:
    return pool.pages_sent() * PAGE_BYTES / 1e6 / seconds


def kill(pool: Pool) -> Figures:
    result, fault, repaired = kill_server(pool, LOAD)
    return {
        **outage.figures("kill", result, fault),
        "kill_p99_us_before": result.window("all", fault - 2, fault - 0.1).quantile_us(0.99),
        "kill_p99_us": result.window("all", fault, repaired).quantile_us(0.99),
        "kill_p99_us_after": result.window("all", repaired, repaired + 2).quantile_us(0.99),
        "repair_s": repaired - fault,
        "repair_mb_s": repair_mb_s(pool, repaired - fault),
    }


def silence(pool: Pool) -> Figures:
    result, fault, _ = fail_server(pool, lambda: pool.signal("s0", signal.SIGSTOP), LOAD)
    pool.signal("s0", signal.SIGKILL)
    return outage.figures("silent", result, fault)


def cut(pool: Pool) -> Figures:
    result, fault, _ = fail_server(pool, lambda: rack.unplug("s0"), LOAD)
    return outage.figures("cut", result, fault)


def come_back(pool: Pool) -> Figures:
    """A server is stopped for two seconds. The rebalancer is on, so what it copies afterwards counts too."""
    before = pool.server("s0")
    pool.call("rebalance", "--on")
    with load.under_load(pool, {**LOAD, "watch": "s0"}) as traffic:
        time.sleep(2)
        sent = pool.pages_sent()
        pool.signal("s0", signal.SIGSTOP)
        time.sleep(2)
        back = pool.signal("s0", signal.SIGCONT)
        whole = pool.await_repair()
        balanced = processes.wait_until(lambda: pool.server("s0")["primaries"] >= 0.4 * before["copies"],
                                        "its primaries to return")
        sent = pool.pages_sent() - sent
        result = traffic.stop()
    return {
        "return_copied_share": sent / before["copies"],
        "return_whole_s": whole - back,
        "return_balanced_s": balanced - back,
        "return_longest_wait_ms": outage.longest_wait_ms(result, back + 0.1),
    }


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


def paused_clients(pool: Pool) -> Figures:
    """The first drain only warms up. The order of the rest gives each case both directions."""
    few = {
        "hosts": PAUSED_CLIENTS,
        "rate": RATE * PAUSED_CLIENTS / CLIENTS,
        "threads": 1,
        "pin": False,
        "sole_writer": False,
    }
    many = {"hosts": CLIENTS - PAUSED_CLIENTS, "rate": RATE - few["rate"], "sole_writer": False}
    seconds: dict[str, list[float]] = {"warm_up": [], "running": [], "paused": []}
    with load.under_load(pool, many) as traffic, load.under_load(pool, few) as sleepers:
        for case, (old, new) in zip(
            ("warm_up", "running", "paused", "paused", "running"), back_and_forth(pool)
        ):
            time.sleep(2)  # Every client comes to hold mappings on the server.
            sleepers.process.send_signal(signal.SIGSTOP if case == "paused" else signal.SIGCONT)
            start = time.monotonic()
            pool.replace(old, new)
            seconds[case].append(time.monotonic() - start)
            sleepers.process.send_signal(signal.SIGCONT)
        traffic.stop()
        sleepers.stop(may_fail=True)
    return {"paused_hosts_drain_ratio": sum(seconds["paused"]) / sum(seconds["running"]), "drains_s": seconds}


def share_of_rate(pool: Pool, options: load.Options, name: str) -> Figures:
    """How much of its `--rate` a replacement makes under a load."""
    old, new = next(back_and_forth(pool))
    size = pool.server(old)["pages_held"] * PAGE_BYTES
    with load.under_load(pool, options) as traffic:
        start = time.monotonic()
        pool.replace(old, new, ["--rate", f"{DRAIN_RATE}B/s"])
        end = time.monotonic()
        result = traffic.stop()
    before, during = result.window("all", start - 2, start), result.window("all", start, end)
    return {
        f"{name}_rate_share": size / DRAIN_RATE / (end - start),
        f"{name}_rate_p99_us": f"{before.quantile_us(0.99):.0f} to {during.quantile_us(0.99):.0f}",
    }


def busy_rate(pool: Pool) -> Figures:
    return share_of_rate(pool, {"hosts": CLIENTS, "rate": machine.scaled(150_000)}, "busy")


def deep_rate(pool: Pool) -> Figures:
    """These batches leave a shard no lull."""
    return share_of_rate(pool, {"hosts": 32, "depth": 256, "timeout": "20s"}, "deep")


def peak_rate(pool: Pool) -> float:
    return max(load.steady(pool, {"hosts": CLIENTS, "depth": depth}, 2)["accesses_per_s"] for depth in (1, 4))


def overload(pool: Pool) -> Figures:
    peak = peak_rate(pool)
    servers = pool.pids("s")
    before = [processes.resident_bytes(pid) for pid in servers]
    with load.under_load(pool, {"hosts": CLIENTS, "rate": 2 * peak, "patience": 0}) as traffic:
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


def crowd(pool: Pool) -> Figures:
    """So many clients use one shard that it needs twice their timeout to answer one attempt from each."""
    clients = {"hosts": CROWD, "watch": "s0", "focus": 1}
    peak = load.steady(pool, {**clients, "timeout": "10s"}, 2)["accesses_per_s"]
    timeout_ms = round(1000 * CROWD / peak / 2)
    options = {**clients, "rate": 2 * peak, "timeout": f"{timeout_ms}ms", "patience": 0}
    with load.under_load(pool, options) as traffic:
        time.sleep(6)
        report = traffic.stop(may_fail=True).report
    return {
        "crowd_peak_per_s": peak,
        "crowd_timeout_ms": timeout_ms,
        "crowd_kept": report["accesses_per_s"] / peak,
        "crowd_evictions": pool.status()["evictions"],
    }


def idle_repair(pool: Pool) -> Figures:
    fault = pool.signal("s0", signal.SIGKILL)
    return {"idle_repair_mb_s": repair_mb_s(pool, pool.await_repair() - fault)}


def peak_repair(pool: Pool) -> Figures:
    """Three servers cannot carry this load, so some arrivals find their client full and are never calls."""
    rate = 0.8 * peak_rate(pool)
    result, fault, repaired = kill_server(pool, {"hosts": CLIENTS, "rate": rate, "patience": "60s"}, True)
    return {
        "peak_repair_mb_s": repair_mb_s(pool, repaired - fault),
        "peak_repair_load_per_s": rate,
        "peak_repair_failed": result.report["failed"] - result.report["dropped"],
        "peak_repair_dropped": result.report["dropped"],
        "peak_repair_longest_wait_ms": outage.longest_wait_ms(result, fault),
        "peak_repair_false_evictions": pool.status()["evictions"] - 1,
    }


def recovery(pool: Pool) -> Figures:
    """Until the end of the last 100 ms in which p99 was over twice its level before the kill."""
    rate = 0.7 * peak_rate(pool)
    result, fault, repaired = kill_server(pool, {"hosts": CLIENTS, "rate": rate})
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
    with load.launched(pool, {"hosts": CLIENTS, "gate": True}) as clients:
        clients.await_line("connected")
        time.sleep(1)
        with_clients, of_clients = processes.cores_used([pool.pids(), [clients.process.pid]], 4)
    return {
        "idle_cores": with_none,
        "idle_etcd_cores": etcd,
        "idle_cores_with_hosts": with_clients,
        "idle_host_cores": of_clients,
    }


# With the shards of each server. With one, the generator can outrun the pool.
PARTS: dict[str, tuple[Callable[[Pool], Figures], int]] = {
    "kill": (kill, 4),
    "silence": (silence, 4),
    "cut": (cut, 4),
    "return": (come_back, 4),
    "directory": (directory, 4),
    "paused-hosts": (paused_clients, 4),
    "busy-rate": (busy_rate, 1),
    "deep-rate": (deep_rate, 1),
    "overload": (overload, 1),
    "crowd": (crowd, 1),
    "idle-repair": (idle_repair, 1),
    "peak-repair": (peak_repair, 1),
    "recovery": (recovery, 1),
    "idle": (idle, 4),
}


def measure(arguments: argparse.Namespace) -> Figures:
    testbed = Testbed(program.pages(arguments, PAGES), arguments.set, arguments.link)

    def on_fresh_pool(name: str) -> Figures:
        part, shards = PARTS[name]
        with (testbed.on_rack() if part is cut else testbed).pool(shards) as pool:
            return part(pool)

    figures = program.gather(arguments.parts, on_fresh_pool)
    if {"idle-repair", "peak-repair"} <= set(arguments.parts):
        figures["peak_repair_share"] = figures["peak_repair_mb_s"] / figures["idle_repair_mb_s"]
    return {"pages": testbed.pages, "load_per_s": RATE, **figures}


if __name__ == "__main__":
    parser = program.parser(__doc__, PARTS, list(PARTS))
    parser.add_argument("--link", default=LOOPBACK, help="each server's on the rack, as tc writes it")
    chosen = parser.parse_args()
    if chosen.link != LOOPBACK or "cut" in chosen.parts:
        rack.enter_namespaces()
    program.main("failover", lambda: measure(chosen), HEADLINES,
                 faults=["overload_evictions", "crowd_evictions", "peak_repair_failed",
                         "peak_repair_false_evictions"])
