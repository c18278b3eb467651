"""Restarts every server of a loaded pool, at two sizes, and parks a pool on disk and brings it back."""

import argparse
import signal
import statistics
import time
from pathlib import Path

from harness import load, machine, processes, program, rack
from harness.machine import PAGE_BYTES, SERVERS
from harness.pool import Pool, filled_pool
from harness.program import Figures

PAGES = 4_000_000
# One of the eight shards of a server that holds 1.25 TB. They all work at once.
REAL_SHARD_PAGES = 38_000_000
REAL_SERVERS = 64
# Three of the four shards must be able to carry it.
LOAD = {"hosts": 400, "rate": machine.scaled(40_000)}
STEPS = ("handing_over", "away", "returning")

HEADLINES = ("restart_p99_ratio", "restart_longest_wait_ms", "restart_copied_share", "real_away_s",
             "real_restart_all_min", "park_mb_s", "park_share_of_disk", "unpark_s")


def seconds_in_steps(pool: Pool) -> dict[str, float]:
    """Restarts all, and gives the median over the servers."""
    spent = {step: dict.fromkeys(pool.names("s"), 0.0) for step in STEPS}
    state, seen = pool.call("restart", "--all")["restart"], time.monotonic()
    while set(state) != {"restarted"}:
        if "failed" in state:
            raise processes.Failure(f"the restart failed: {state}")
        time.sleep(0.01)
        state, before, seen = pool.status()["restart"], seen, time.monotonic()
        for step in STEPS:
            for name in state.get(step, []):
                spent[step][name] += seen - before
    return {f"{step}_s": statistics.median(spent[step].values()) for step in STEPS}


def restart_once(pages: int, settings: list[str]) -> Figures:
    with filled_pool(pages, settings, 1) as pool, load.under_load(pool, LOAD) as traffic:
        time.sleep(3)
        start = time.monotonic()
        steps = seconds_in_steps(pool)
        end = time.monotonic()
        result = traffic.stop()
        # A server's count starts again with its process, so this is about half of what was sent.
        sent = 2 * pool.pages_sent()
    before, during = result.window("all", start - 3, start), result.window("all", start, end)
    figures = {
        **steps,
        "each_s": (end - start) / SERVERS,
        "p99_us_before": before.quantile_us(0.99),
        "p99_ratio": during.quantile_us(0.99) / before.quantile_us(0.99),
        "longest_wait_ms": during.quantile_us(1) / 1000,
        "copied_share": sent / (2 * pages),
    }
    program.show(f"{pages} pages", figures)
    return figures


def restart(pages: int, settings: list[str]) -> Figures:
    small, large = restart_once(pages // 4, settings), restart_once(pages, settings)
    in_shard = 2 * pages / SERVERS

    def at_real_size(key: str) -> float:
        slope = max(0, large[key] - small[key]) / (0.75 * in_shard)
        return float(large[key] + slope * (REAL_SHARD_PAGES - in_shard))

    return {
        **{f"restart_{key}": value for key, value in large.items()},
        "restart_at_a_quarter": small,
        "real_away_s": at_real_size("away_s"),
        "real_restart_all_min": REAL_SERVERS * at_real_size("each_s") / 60,
    }


def disk_mb_s(pool: Pool, size: int) -> float:
    """With as many writers as there are servers."""
    script = (f'for n in $(seq {SERVERS}); do dd if=/dev/zero of="$0/plain$n" bs=64M '
              f'count={size // SERVERS >> 26} oflag=direct conv=fsync status=none & done; wait')
    start = time.monotonic()
    processes.run(["sh", "-c", script, pool.folder], machine.ALLOWED)
    return sum(file.stat().st_size for file in pool.folder.glob("plain*")) / 1e6 / (time.monotonic() - start)


def has_ended(pid: int) -> bool:
    return not Path(f"/proc/{pid}/exe").exists()


def stop(pages: int, settings: list[str]) -> Figures:
    with filled_pool(pages // 4, settings) as pool:
        start = time.monotonic()
        pool.call("stop")
        park_s = time.monotonic() - start
        size = sum(file.stat().st_size for file in pool.folder.glob("*.parked"))
        for name in pool.names("s"):
            pool.signal(name, signal.SIGTERM)
        processes.wait_until(lambda: all(map(has_ended, pool.pids("s"))), "the servers to end")
        start = time.monotonic()
        pool.up()
        whole = processes.wait_until(lambda: pool.status()["every_page_has_two_copies"], "two copies")
        load.steady(pool, LOAD, 1)
        disk = disk_mb_s(pool, size)
    parking = size / 1e6 / park_s
    return {"park_mb_s": parking, "disk_mb_s": disk, "park_share_of_disk": parking / disk,
            "parked_per_copy": size / (2 * (pages // 4) * PAGE_BYTES), "unpark_s": whole - start}


PARTS = {"restart": restart, "stop": stop}


def measure(arguments: argparse.Namespace) -> Figures:
    pages = program.pages(arguments, PAGES)
    return {"pages": pages, **program.gather(arguments.parts, lambda name: PARTS[name](pages, arguments.set))}


if __name__ == "__main__":
    chosen = program.parser(__doc__, PARTS, list(PARTS)).parse_args()
    rack.enter_namespaces()  # For a tmpfs like that of the packages.
    program.main("restart", lambda: measure(chosen), HEADLINES)
