"""Three directories with their etcd members, and some servers, each on its own machine.

It starts each daemon as an operator does, and not through `pagepool up`, which knows one machine and one
release. So the scenarios also test the steps of docs/reference/operations.md.
"""

import json
import os
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from tests.faults.harness.network import Network, address_of
from tests.faults.harness.process import Process
from tests.faults.harness.waiting import PATIENCE, log, require, wait_for

Json = dict[str, Any]

DIRECTORIES = ["d0", "d1", "d2"]
REGION = "data"


@dataclass(frozen=True)
class Site:
    """Where the programs are, and where a scenario keeps its files."""
    build: Path
    folder: Path

    @property
    def program(self) -> Path:
        return self.build / "pagepool"


@dataclass(frozen=True)
class Shape:
    servers: int = 5
    shards: int = 2
    memory: tuple[str, ...] = ()  # Of the first servers, where it is not the usual.
    pages: int = 4096
    written: bool = True
    settings: dict[str, int | str] = field(default_factory=dict)
    server_options: tuple[str, ...] = ()
    stopping_clocks: bool = False


class Pool:
    def __init__(self, site: Site, shape: Shape, network: Network) -> None:
        self.site = site
        self.shape = shape
        self.network = network
        self.processes: dict[str, Process] = {}
        self.servers: list[str] = []
        self.last_status: Json = {}

    def __getitem__(self, name: str) -> Process:
        return self.processes[name]

    def start(self) -> None:
        self._configure()
        for name in DIRECTORIES:
            self.launch(f"etcd-{name}", name, self.site.program, "etcd", "--name", name)
            self.launch(name, name, self.site.program, "directory", "--name", name)
        for memory in self.shape.memory:
            self.add_server(memory)
        while len(self.servers) < self.shape.servers:
            self.add_server()
        self.await_health()
        self.command("rebalance", "--off")
        self.command("region", "create", REGION, "--size", f"{self.shape.pages * 4}KiB")

    def _configure(self) -> None:
        folder = self.site.folder
        addresses = [f"--directory={address_of(name)}:7100" for name in DIRECTORIES]
        self.command("init", "--dir", str(folder), "--etcd-data", str(folder / "etcd"), *addresses)
        with (folder / "pool.toml").open("a") as config:
            config.writelines(f"{name} = {json.dumps(value)}\n" for name,
                              value in self.shape.settings.items())
        os.environ["PAGEPOOL_CONFIG"] = str(folder / "pool.toml")

    def launch(self, name: str, machine: str, *command: object, stopping_clock: bool = False) -> Process:
        library = self.site.build / "libstopped_clock.so" if stopping_clock else None
        self.processes[name] = Process(name, self.network.enter(machine) + [str(word) for word in command],
                                       self.site.folder, library)
        return self.processes[name]

    def add_server(self, memory: str = "512MiB") -> str:
        name = f"s{len(self.servers)}"
        self.servers.append(name)
        self.launch(name, name, self.site.program, "server", "--name", name, "--zone", name,
                    "--shards", self.shape.shards,
                    "--listen", f"{address_of(name)}:7000", "--memory", memory, *self.shape.server_options,
                    stopping_clock=self.shape.stopping_clocks)
        return name

    def require_no_crash(self) -> None:
        for process in self.processes.values():
            require(not process.crashed, f"{process.name} exited with {process.child.returncode}")

    def attempt(self, *words: str) -> Json | None:
        """Runs an operator's command, and returns None if it fails."""
        self.require_no_crash()
        done = subprocess.run([self.site.program, *words, "--json"], capture_output=True, text=True,
                              timeout=PATIENCE)
        if done.returncode != 0 or words[0] not in ("status", "locate"):
            log(f"pagepool {' '.join(words)}: exit {done.returncode} {done.stderr.strip()}")
        return {"ok": True} | json.loads(done.stdout) if done.returncode == 0 else None

    def command(self, *words: str) -> Json:
        reply = self.attempt(*words)
        require(reply, f"pagepool {' '.join(words)} failed")
        return reply or {}

    def status(self) -> Json:
        self.last_status = wait_for("a directory to answer", lambda: self.attempt("status"))
        return self.last_status

    def server(self, name: str) -> Json:
        return next((server for server in self.status()["servers"] if server["name"] == name),
                    {"state": "absent"})

    def state_of(self, name: str) -> str:
        return str(self.server(name)["state"])

    def fullest(self) -> str:
        return str(max(self.status()["servers"], key=lambda server: int(server["primaries"]))["name"])

    def locate(self, page: int) -> Json:
        return self.command("locate", REGION, str(page))

    def spare_server(self, page: int) -> str:
        """One that has no copy of `page`."""
        place = self.locate(page)
        return next(name for name in self.servers if name not in (place["primary"], place["backup"]))

    def pages_by_pair(self) -> dict[tuple[str, str], list[int]]:
        """The pages of each primary and backup."""
        pairs: dict[tuple[str, str], list[int]] = {}
        page = 0
        while page < self.shape.pages:
            run = self.locate(page)
            end = run["first_page"] + run["pages"]
            pairs.setdefault((run["primary"], run["backup"]), []).extend(range(page, end))
            page = end
        return pairs

    def await_move(self, kind: str) -> Json:
        return wait_for(f"a move of kind {kind}",
                        lambda: next((move for move in self.status()["moves"] if move["kind"] == kind), None),
                        0)

    def await_eviction(self, name: str) -> None:
        wait_for(f"the eviction of {name}", lambda: self.state_of(name) == "down", 0.01)
        log(f"{name} is evicted")

    def await_drain(self, name: str) -> None:
        wait_for(f"the drain of {name} to end", lambda: self.state_of(name) in ("drained", "up"))

    def await_health(self) -> None:
        """Until every page has two copies, and the members are exactly the servers that run."""
        running = {name for name in self.servers if self[name].meant_to_run}

        def healthy() -> bool:
            status = self.status()
            members = [server for server in status["servers"] if server["state"] != "down"]
            joined = {server["name"] for server in members if server["in_touch"]
                      and server["state"] != "joining"}
            ailing = status["pages_short_of_copies"] + status["pages_unavailable"] + status["pages_lost"]
            return joined == running and len(members) == len(running) and not ailing

        wait_for("the pool to heal", healthy)
        log("the pool is healthy")
