"""Counts keys in a hash table and in Valkey with replicas, and checks every count."""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy

from harness import load, machine, peers, processes, program
from harness.pool import Pool, empty_pool
from harness.processes import BUILD, Command
from harness.program import Figures

sys.path.append(str(Path(__file__).parents[2]))
from examples.demo.ecoli import simulate_reads  # noqa: E402
from examples.demo.programs import Workshop  # noqa: E402

TASKS = 8
# Tasks and servers take turns, so every process may use any core.
ANYWHERE = machine.Cores([machine.ALLOWED], machine.ALLOWED, machine.ALLOWED)
PARTS = ("kmers", "kmers_hinted", "kmers_valkey", "faults", "large", "large_valkey", "sparse")
RATIOS = {"kmers_time_vs_valkey": ("kmers_s", "kmers_valkey_s"),
          "large_per_cpu_vs_valkey": ("large_per_cpu_second", "large_valkey_per_cpu_second")}

Task = Callable[[int], Command]


def task(verb: str, *options: object) -> Task:
    return lambda number: [BUILD / "table-load", verb, number, TASKS, *options]


@contextmanager
def started(command: Task) -> Iterator[list["subprocess.Popen[str]"]]:
    with ExitStack() as stack:
        yield [stack.enter_context(processes.running(command(number), machine.ALLOWED))
               for number in range(TASKS)]


def finish(command: Task) -> int:
    """Returns the sum of what the tasks print."""
    with started(command) as tasks:
        total = sum(int(process.communicate()[0] or 0) for process in tasks)
    if any(process.returncode != 0 for process in tasks):
        raise processes.Failure(f"{command(0)} failed")
    return total % 2**64


def timed(name: str, servers: list[int], updates: int, *steps: Task) -> tuple[Figures, int]:
    """The CPU is that of the servers and the tasks together."""
    def cpu() -> float:
        return processes.cpu_seconds(servers) + sum(os.times()[2:4])

    before, start = cpu(), time.monotonic()
    total = sum(map(finish, steps))
    seconds, used = time.monotonic() - start, cpu() - before
    return {f"{name}_s": seconds, f"{name}_per_cpu_second": updates / used}, total


@contextmanager
def valkeys() -> Iterator[tuple[list[int], list[int]]]:
    """Gives the ports of four primaries, and the ids of their processes and their replicas'."""
    ports = processes.free_ports(2 * machine.SERVERS)
    with ExitStack() as stack:
        pids = []
        for index, port in enumerate(ports):
            role = ["--replicaof", "127.0.0.1", ports[index - 1]] if index % 2 else []
            command = [peers.VALKEY / "valkey-server", "--bind", "127.0.0.1", "--port", port, "--save", "",
                       "--dir", stack.enter_context(processes.scratch_folder()), "--logfile", "log",
                       "--repl-diskless-sync-delay", 0, *role]
            pids.append(stack.enter_context(processes.running(command, machine.ALLOWED)).pid)
        processes.wait_until(lambda: all("online" in valkey_info(port) for port in ports[::2]), "Valkey", 30)
        yield ports[::2], pids


def valkey_info(port: int) -> str:
    command = [str(peers.VALKEY / "valkey-cli"), "-p", str(port), "INFO", "all"]
    return subprocess.run(command, capture_output=True, text=True).stdout


class Trials:
    def __init__(self, arguments: argparse.Namespace, scratch: Path) -> None:
        self.arguments, self.scratch = arguments, scratch

    @cached_property
    def reads(self) -> Path:
        path = self.scratch / "reads.fq"
        return path if path.exists() else simulate_reads(Workshop(BUILD, self.scratch))

    @cached_property
    def expected(self) -> Any:
        """Jellyfish's k-mers and their counts, in order."""
        table, saved = self.scratch / "counts.jf", self.scratch / "counts.npy"
        if not saved.exists():
            processes.run(["jellyfish", "count", "-m", 31, "-C", "-s", "20M", "-t", TASKS, "-o", table,
                           self.reads], machine.ALLOWED)
            text = processes.run(["jellyfish", "dump", "-c", table], machine.ALLOWED)
            words = text.translate(str.maketrans("ACGT", "0123")).split()
            pairs = numpy.array([[int(kmer, 4) for kmer in words[::2]], list(map(int, words[1::2]))]).T
            numpy.save(saved, pairs[pairs[:, 0].argsort()])
        return numpy.load(saved)

    @contextmanager
    def pool(self, servers: int, shards: int) -> Iterator[Pool]:
        options = ["--shards", shards, "--memory", "8GiB"]
        with empty_pool(ANYWHERE, servers, options, self.arguments.set) as pool:
            os.environ["PAGEPOOL_CONFIG"] = str(pool.folder / "pool.toml")
            yield pool

    def example(self, number: int) -> Command:
        return [BUILD / "count_kmers", self.reads, number, TASKS]

    def compare_with_jellyfish(self) -> None:
        finish(lambda number: task("weigh", "--file", self.scratch / f"{number}.part")(number))
        parts = [numpy.fromfile(path, numpy.int64) for path in self.scratch.glob("*.part")]
        pairs = numpy.concatenate(parts).reshape(-1, 2)
        load.totals.update(wrong=int(not numpy.array_equal(pairs[pairs[:, 0].argsort()], self.expected)))

    def faults(self) -> Figures:
        """Kills the tasks ever later until they finish, while one server is drained and another crashes."""
        kills, _ = 0, self.expected
        with self.pool(5, 1) as pool, ExitStack() as stack:
            for run in range(1, 100):
                with started(self.example) as tasks:
                    time.sleep(0.1 + 0.02 * run)
                    if run == 3:
                        stack.enter_context(processes.running(pool.command("drain", "s0"), machine.ALLOWED))
                    if run == 4:
                        pool.signal("s1", signal.SIGKILL)
                    codes = [process.poll() for process in tasks]
                if any(codes) or (run <= 4 and None not in codes):
                    raise processes.Failure(f"the tasks of run {run} ended with {codes}")
                if None not in codes:
                    break
                kills += codes.count(None)
            self.compare_with_jellyfish()
        return {"faults_kills": kills}

    def run(self, name: str) -> Figures:
        if name == "faults":
            return self.faults()
        is_kmers = name.startswith("kmers")
        if is_kmers:
            keys, updates = len(self.expected), int(self.expected[:, 1].sum())
            source: Command = ["--file", self.reads]
        else:
            # Valkey is slower, and does the start of the same work.
            keys = self.arguments.keys
            updates = keys // {"large": 1, "sparse": 100}.get(name, 10)
            source = ["--updates", updates]
        source = [*source, "--keys", keys]
        if name.endswith("valkey"):
            with valkeys() as (ports, pids):
                figures, _ = timed(name, pids, updates, task("valkey", *source, "--ports", *ports))
                calls = [re.findall(r"cmdstat_incr:calls=(\d+)", valkey_info(port))[0] for port in ports]
                load.totals.update(wrong=int(sum(map(int, calls)) != updates))
            return figures
        with self.pool(4, 1) if is_kmers else self.pool(8, 8) as pool:
            adding = self.example if name == "kmers" else task("add", *source)
            figures, weight = timed(name, pool.pids(), updates, adding, task("seal"))
            figures[f"{name}_pages"] = pool.status()["pages"]
            if is_kmers:
                self.compare_with_jellyfish()
            else:
                load.totals.update(wrong=int(finish(task("weigh")) != weight))
            if name == "kmers_hinted":
                figures |= timed("look_ups", pool.pids(), updates, task("look-up", *source))[0]
        return figures


def measure(arguments: argparse.Namespace) -> Figures:
    with processes.scratch_folder() as scratch:
        figures = program.gather(arguments.parts, Trials(arguments, arguments.keep or scratch).run)
    for name, (ours, theirs) in RATIOS.items():
        if ours in figures and theirs in figures:
            figures[name] = figures[ours] / figures[theirs]
    return figures


if __name__ == "__main__":
    parser = program.parser(__doc__, PARTS, PARTS)
    parser.add_argument("--keys", type=int, default=100_000_000, help="that the large table is made for")
    parser.add_argument("--keep", type=Path, help="a folder that keeps the reads between runs")
    chosen = parser.parse_args()
    program.main("table", lambda: measure(chosen), list(RATIOS))
