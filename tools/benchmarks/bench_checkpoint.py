"""Times checkpoint and restore through each interface, beside dd and batched accesses.

The files go under $TMPDIR. Every read of them is from the disk, not from the kernel's cache.
"""

import argparse
import json
import os
import shutil
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import machine, processes, program
from harness.machine import PAGE_BYTES
from harness.pool import REGION, Pool, empty_pool, unfilled_pool
from harness.program import Figures

LARGE_PAGES = 2**20
SMALL_PAGES = 16
VAST_PAGES = 10**10
INTERFACES = ("command", "c++", "c", "python")
PYTHON = ["env", f"PYTHONPATH={processes.BUILD / 'python'}", sys.executable, "-c"]
TIME_PYTHON = """
import sys, time, pagepool
with pagepool.Client() as client:
    start = time.perf_counter()
    getattr(client, sys.argv[1])(*sys.argv[2:])
    print(time.perf_counter() - start)"""
SCATTER = """
import random, sys, pagepool
with pagepool.Client(timeout=30) as client:
    region = client.open_region("vast")
    region.write_many(random.Random(1).sample(range(region.pages), 10000), random.randbytes(10000 * 4096))"""


def together(pool: Pool, commands: Sequence[processes.Command]) -> tuple[float, list[str]]:
    """Returns how long they all took, and their outputs."""
    setting = ["env", f"PAGEPOOL_CONFIG={pool.folder / 'pool.toml'}"]
    start = time.monotonic()
    with ThreadPoolExecutor(len(commands)) as threads:
        runs = [threads.submit(processes.run, [*setting, *words], pool.cores.clients) for words in commands]
    return time.monotonic() - start, [run.result() for run in runs]


def uncache(folder: Path) -> None:
    for path in filter(Path.is_file, folder.rglob("*")):
        with path.open() as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def drop(pool: Pool, names: Sequence[str], pages: int) -> None:
    """Servers give the memory back afterwards, which would slow whatever is timed next."""
    for name in names:
        pool.call("region", "drop", name)
    time.sleep(2 * pages / LARGE_PAGES)


def remove(folder: Path) -> None:
    shutil.rmtree(folder)
    os.sync()


def time_dd(pool: Pool, folder: Path, pages: int, parts: int) -> tuple[float, float]:
    """To write and sync, and to read: each the better of direct and cached I/O."""
    size = pages * PAGE_BYTES // parts
    block = min(size, 4 << 20)
    writes, reads = [], []
    for way in ("direct", "noatime"):
        folder.mkdir()
        files = [folder / str(part) for part in range(parts)]
        dd = ["dd", f"bs={block}", f"count={size // block}"]
        writes.append(together(
            pool, [[*dd, "if=/dev/zero", f"of={file}", f"oflag={way}", "conv=fsync"] for file in files])[0])
        uncache(folder)
        reads.append(together(
            pool, [[*dd, f"if={file}", "of=/dev/null", f"iflag={way}"] for file in files])[0])
        remove(folder)
    return min(writes), min(reads)


def time_batches(pool: Pool, names: Sequence[str], pages: int) -> tuple[float, float]:
    """Makes each region, and returns how long C++ batches took to read them all and to fill them all."""
    for name in names:
        pool.call("region", "create", name, "--size", pages * PAGE_BYTES)
    _, outputs = together(
        pool, [[processes.BUILD / "time_native", "c++", "batched", name, pages, 1] for name in names])
    write, read, *_ = (max(map(float, column)) for column in zip(*map(str.split, outputs)))
    return read, write


def time_call(pool: Pool, interface: str, words: Sequence[object], parts: int) -> float:
    """A command's time includes starting the process and joining the pool."""
    if interface == "command":
        seconds, outputs = together(
            pool, [pool.command(*words, "--part", f"{part + 1}/{parts}", "--json") for part in range(parts)])
        if not any(json.loads(output)["complete"] for output in outputs):
            raise processes.Failure(f"no part completed the {words[0]}")
        return seconds
    native = [str(processes.BUILD / "time_checkpoint"), interface]
    start = [*PYTHON, TIME_PYTHON] if interface == "python" else native
    return float(together(pool, [[*start, *words]])[1][0])


def time_round_trip(
    pool: Pool, folder: Path, name: str, written: int, interface: str, parts: int
) -> tuple[float, float]:
    """Saves the region, drops it, and restores it."""
    saving = time_call(pool, interface, ["checkpoint", name, folder], parts)
    drop(pool, [name], written)
    uncache(folder)
    restoring = time_call(pool, interface, ["restore", folder, name], parts)
    remove(folder)
    return saving, restoring


def compare(arguments: argparse.Namespace, pages: int, parts: int, interfaces: Sequence[str]) -> Figures:
    """The contestants take turns, so that a busy moment falls on all of them."""
    times: dict[str, list[tuple[float, float]]] = defaultdict(list)
    with unfilled_pool(pages, arguments.set) as pool:
        folder = pool.folder.parent / "files"
        pool.call("region", "drop", REGION)
        for _ in range(arguments.turns):
            times["dd"].append(time_dd(pool, folder, pages, parts))
            names = [f"{REGION}{part}" for part in range(parts)]
            times["batches"].append(time_batches(pool, names, pages // parts))
            drop(pool, names, pages)
            time_batches(pool, [REGION], pages)
            for interface in interfaces:
                times[interface].append(time_round_trip(pool, folder, REGION, pages, interface, parts))
            drop(pool, [REGION], pages)

    figures: Figures = {}
    for index, verb in enumerate(("checkpoint", "restore")):
        seconds = {name: statistics.median(pair[index] for pair in pairs) for name, pairs in times.items()}
        for name, taken in seconds.items():
            if pages == SMALL_PAGES:
                figures[f"{verb}_{name}_ms"] = 1000 * taken
            else:
                figures[f"{verb}_{name}_mb_s"] = pages * PAGE_BYTES / taken / 1e6
        if pages != SMALL_PAGES:
            figures[f"{verb}_share"] = max(seconds["dd"], seconds["batches"]) / seconds["command"]
            turns = zip(times["dd"], times["batches"], times["command"])
            figures[f"{verb}_worst_share"] = min(
                max(dd[index], batches[index]) / command[index] for dd, batches, command in turns)
    return figures


def vast(arguments: argparse.Namespace) -> Figures:
    """10,000 pages scattered over 40 TB."""
    options = ["--shards", machine.shards(), "--memory", "256MiB", "--overcommit"]
    with empty_pool(machine.plan_cores(), machine.SERVERS, options, arguments.set) as pool:
        pool.call("region", "create", "vast", "--size", VAST_PAGES * PAGE_BYTES)
        together(pool, [[*PYTHON, SCATTER]])
        saving, restoring = time_round_trip(pool, pool.folder.parent / "files", "vast", 10000, "command", 1)
        return {"checkpoint_s": saving, "restore_s": restoring}


PARTS: dict[str, Callable[[argparse.Namespace], Figures]] = {
    "small": lambda arguments: compare(arguments, SMALL_PAGES, 1, INTERFACES),
    "large": lambda arguments: compare(arguments, program.pages(arguments, LARGE_PAGES), 1, INTERFACES),
    "eight": lambda arguments: compare(arguments, program.pages(arguments, LARGE_PAGES), 8, ["command"]),
    "vast": vast,
}

if __name__ == "__main__":
    parser = program.parser(__doc__, PARTS, list(PARTS))
    parser.add_argument("--turns", type=int, default=3, help="figures are medians of this many")
    chosen = parser.parse_args()
    program.main(
        "checkpoint",
        lambda: program.gather(
            chosen.parts,
            lambda part: {f"{part}_{key}": value for key, value in PARTS[part](chosen).items()}),
        [f"{part}_{verb}_share" for part in ("large", "eight") for verb in ("checkpoint", "restore")])
