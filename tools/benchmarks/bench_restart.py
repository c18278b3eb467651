"""Restarts every server of a loaded pool, at three sizes, and parks a pool on disk and brings it back."""

import argparse
import json
import shutil
import signal
import time
from collections import Counter
from pathlib import Path

from harness import load, machine, processes, program, rack
from harness.machine import PAGE_BYTES, SERVERS
from harness.pool import REGION, Pool, empty_pool, filled_pool, unfilled_pool
from harness.program import Figures

PAGES = 4_000_000
# One of the eight shards of a server that holds 1.25 TB. They all work at once.
REAL_SHARD_PAGES = 38_000_000
REAL_SERVERS = 64
# Three of the four shards must be able to carry it.
LOAD = {"hosts": 400, "rate": machine.scaled(40_000)}
# The pool's "returning" is cut in two: its pages get their second copies, and then it gets its primaries.
STEPS = ("handing_over", "away", "comparing", "returning")
SPARSE_PAGES = 1_000_000

HEADLINES = ("restart_p99_ratio", "restart_longest_wait_ms", "restart_copied_share", "real_away_s",
             "real_restart_all_min", "park_mb_s", "park_share_of_disk", "unpark_s")


def restart_all(pool: Pool) -> list[tuple[str, float, float]]:
    """Gives each server's steps, with their starts and ends."""
    leader = pool.status()["leader"]
    spans: list[tuple[str, float, float]] = []
    step, began = "", time.monotonic()
    state = pool.call("restart", "--all")["restart"]
    while set(state) != {"restarted"}:
        if "failed" in state:
            raise processes.Failure(f"the restart failed: {state}")
        time.sleep(0.01)
        # To start a command so often would take the directory's cores, and so lengthen the waits.
        status = json.loads(pool.pages_of_directories("/status.json", leader)[0])
        state, before, now = status["restart"], step, time.monotonic()
        step = next((name for name in STEPS if name in state), "")
        if step == "returning" and status["pages_short_of_copies"] > 0:
            step = "comparing"
        if step != before:
            spans.append((before, began, now))
            began = now
    return spans


def restart_once(pool: Pool, pages: int, title: str) -> Figures:
    load.fill(pool, {"pages": pages})
    with load.under_load(pool, {**LOAD, "pages": pages}) as traffic:
        time.sleep(3)
        spans = restart_all(pool)
        result = traffic.stop()
    start, end = spans[0][1], spans[-1][2]
    before, during = result.window("all", start - 3, start), result.window("all", start, end)
    figures = {
        "each_s": (end - start) / SERVERS,
        "p99_us_before": before.quantile_us(0.99),
        "p99_ratio": during.quantile_us(0.99) / before.quantile_us(0.99),
        "longest_wait_ms_before": before.quantile_us(1) / 1000,
        "longest_wait_ms": during.quantile_us(1) / 1000,
        # A server's count starts again with its process, so this is about half of what was sent.
        "copied_share": pool.pages_sent() / pages,
    }
    for step in STEPS:
        windows = [result.window("all", began, ended) for name, began, ended in spans if name == step]
        whole = load.Window(sum((each.counts for each in windows), Counter()),
                            sum(each.seconds for each in windows))
        figures.update({f"{step}_s": whole.seconds / SERVERS, f"{step}_p99_us": whole.quantile_us(0.99)})
    program.show(title, figures)
    return figures


def restart_filled(pages: int, settings: list[str]) -> Figures:
    with unfilled_pool(pages, settings, 1) as pool:
        return restart_once(pool, pages, f"{pages} pages")


def restart_sparse(settings: list[str]) -> Figures:
    """Each shard has a real one's keys and runs, and so sends as many messages, but few pages are written."""
    options = ["--shards", 1, "--memory", SPARSE_PAGES * PAGE_BYTES, "--overcommit"]
    with empty_pool(machine.plan_cores(1), SERVERS, options, settings) as pool:
        pool.call("region", "create", REGION, "--size", SERVERS // 2 * REAL_SHARD_PAGES * PAGE_BYTES)
        return restart_once(pool, SPARSE_PAGES, "sparse")


def restart(pages: int, settings: list[str]) -> Figures:
    small, large = restart_filled(pages // 4, settings), restart_filled(pages, settings)
    sparse = restart_sparse(settings)

    def for_real_pages(step: str) -> float:
        slope = max(0, large[f"{step}_s"] - small[f"{step}_s"]) / (0.75 * 2 * pages / SERVERS)
        return float(slope * REAL_SHARD_PAGES)

    # A swap goes by keys, and touches no page.
    each_s = sparse["each_s"] + for_real_pages("away") + for_real_pages("comparing")
    return {
        **{f"restart_{key}": value for key, value in large.items()},
        "restart_at_a_quarter": small,
        "restart_sparse": sparse,
        "real_away_s": sparse["away_s"] + for_real_pages("away"),
        "real_restart_all_min": REAL_SERVERS * each_s / 60,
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
        for file in pool.folder.glob("*.parked"):  # As the power cut would.
            shutil.rmtree(Path("/dev/shm", file.stem))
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
