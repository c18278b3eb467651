"""A pool of its own for one benchmark, from `pagepool up`.

The demo's Pool would not do: here every process and command keeps to its own cores, lest it disturb a tail.
"""

import json
import os
import re
import shutil
import time
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from signal import SIGKILL
from typing import Any, Optional

from harness import load, machine, processes
from harness.machine import PAGE_BYTES, SERVERS, Cores

PROGRAM = processes.BUILD / "pagepool"
REGION = "bench"
SPARE = f"s{SERVERS}"


@dataclass
class Pool:
    folder: Path
    cores: Cores
    server_options: processes.Command

    def command(self, *words: object) -> processes.Command:
        return [PROGRAM, *words, "--config", self.folder / "pool.toml"]

    def call(self, *words: object) -> Any:
        return json.loads(processes.run(self.command(*words, "--json"), self.cores.control))

    def load_command(self) -> processes.Command:
        return self.command("bench", "--region", REGION)

    def pid(self, name: str) -> int:
        return int((self.folder / f"{name}.pid").read_text())

    def names(self, prefix: str = "") -> list[str]:
        return [file.stem for file in self.folder.glob(f"{prefix}*.pid")]

    def pids(self, prefix: str = "") -> list[int]:
        return [self.pid(name) for name in self.names(prefix)]

    def signal(self, name: str, number: int) -> float:
        """Returns when it was sent. SIGKILL stands for the loss of a machine, so it takes the memory too."""
        if number == SIGKILL:
            pool = tomllib.loads((self.folder / "pool.toml").read_text())["pool"]
            for folder in Path("/dev/shm").glob(f"pagepool-{pool}-*-{name}"):
                shutil.rmtree(folder)
        os.kill(self.pid(name), number)
        return time.monotonic()

    def up(self, *options: object) -> None:
        """Starts processes, and confines each to its cores."""
        known = self.names()
        processes.run([PROGRAM, "up", "--dir", self.folder, *options], machine.ALLOWED)
        for name in set(self.names()) - set(known):
            cores = self.cores.of_server(int(name[1:])) if name.startswith("s") else self.cores.control
            processes.confine(self.pid(name), cores)

    def add_server(self) -> None:
        self.up("--add", *self.server_options)

    def status(self) -> Any:
        return self.call("status")

    def server(self, name: str) -> Any:
        return next(server for server in self.status()["servers"] if server["name"] == name)

    def pages_sent(self) -> int:
        """By the servers that are in touch, once their last reports have come in."""
        time.sleep(0.5)
        return sum(server["pages_sent"] for server in self.status()["servers"] if server["in_touch"])

    def pages_of_directories(self, path: str, only: Optional[str] = None) -> list[str]:
        """What each serves over HTTP, or just the one with that name."""
        pages = []
        for directory in tomllib.loads((self.folder / "pool.toml").read_text())["directory"]:
            if only in (None, directory["name"]):
                with closing(HTTPConnection(directory["http"])) as connection:
                    connection.request("GET", path)
                    pages.append(connection.getresponse().read().decode())
        return pages

    def commits(self) -> int:
        """To etcd, by all directories."""
        return sum(int(re.findall(r"(?m)^pagepool_directory_commits_total (\d+)", metrics)[0])
                   for metrics in self.pages_of_directories("/metrics"))

    def replace(self, old: str, new: str, options: processes.Command = ()) -> None:
        self.call("replace", old, new, "--wait", *options)

    def await_repair(self, earlier_evictions: int = 0) -> float:
        """Returns when one more server had been evicted and every page had two copies again."""

        def repaired() -> bool:
            status = self.status()
            return bool(status["evictions"] > earlier_evictions and status["pages_short_of_copies"] == 0)

        return processes.wait_until(repaired, "the repair")


@contextmanager
def keeping_logs(folder: Path) -> Iterator[None]:
    """Saves a pool's logs if the benchmark fails."""
    try:
        yield
    except Exception:
        kept = processes.BUILD / "results" / "logs"
        kept.mkdir(parents=True, exist_ok=True)
        for log in folder.glob("*.log"):
            (kept / log.name).write_bytes(log.read_bytes())
        print(f"the pool's logs are in {kept}")
        raise


@contextmanager
def empty_pool(
    cores: Cores, servers: int, server_options: processes.Command, settings: Sequence[str]
) -> Iterator[Pool]:
    """Nothing moves in it unasked."""
    with processes.scratch_folder() as folder:
        pool = Pool(folder / "pool", cores, server_options)
        # If this script is killed, that takes the pool down, and so gives back its memory.
        janitor = ["setsid", "sh", "-c", 'read -r _; "$0" down --dir "$1"', PROGRAM, pool.folder]
        try:
            with processes.running(janitor, cores.control), keeping_logs(pool.folder):
                chosen = (f"--set={setting}" for setting in settings)
                pool.up("--servers", servers, "--directories", 3, *server_options, *chosen)
                pool.call("rebalance", "--off")
                yield pool
        finally:
            if pool.names():
                processes.run([PROGRAM, "down", "--dir", pool.folder], cores.control)


@contextmanager
def unfilled_pool(pages: int, settings: Sequence[str], shards: int = 4) -> Iterator[Pool]:
    """Four servers with a core for each shard, and room for the loss of one."""
    options = ["--shards", machine.shards(shards), "--memory", max(pages * PAGE_BYTES, 2**28)]
    cores = machine.plan_cores(shards)
    if cores.servers[0] != cores.servers[1]:
        options += ["--cpus-per-server", len(cores.servers[0])]
    with empty_pool(cores, SERVERS, options, settings) as pool:
        pool.call("region", "create", REGION, "--size", pages * PAGE_BYTES)
        yield pool


@contextmanager
def filled_pool(pages: int, settings: Sequence[str], shards: int = 4) -> Iterator[Pool]:
    with unfilled_pool(pages, settings, shards) as pool:
        load.fill(pool)
        yield pool


def back_and_forth(pool: Pool) -> Iterator[tuple[str, str]]:
    """Adds the spare, and gives an endless series of replacements, each of which undoes the last."""
    pool.add_server()
    old, new = "s0", SPARE
    while True:
        yield old, new
        pool.call("drain", old, "--cancel")
        old, new = new, old
