"""The stores that the pool is compared with: the bare TCP floor, and Valkey Cluster."""

import itertools
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import load, machine, processes
from harness.machine import PAGE_BYTES, SERVERS, Cores

PROGRAM = processes.BUILD / "peers"
VALKEY = Path(os.environ.get("VALKEY", processes.BUILD / "valkey")).resolve() / "bin"
SLOTS_EACH = 16384 // SERVERS


def server_options(ports: list[int]) -> list[str]:
    return [f"--server=127.0.0.1:{port}" for port in ports]


@dataclass
class Peer:
    cores: Cores
    kind: str
    pages: int
    ports: list[int]
    started: list[int]

    def load_command(self) -> processes.Command:
        return [PROGRAM, self.kind, "--store-pages", self.pages, *server_options(self.ports)]

    def pids(self) -> list[int]:
        return self.started


@contextmanager
def filled_floor(pages: int, shards: int, backups: int = 1, processes_each: int = 0) -> Iterator[Peer]:
    """One process for each shard of the pool. Its backups are on the next servers."""
    cores = machine.plan_cores(shards)
    ports = processes.free_ports(SERVERS * (processes_each or machine.shards(shards)))
    floor = Peer(cores, "floor", pages, ports, [])
    with ExitStack() as stack:
        for i, port in enumerate(ports):
            named = [ports[(i + step) % len(ports)] for step in range(1 + backups)]
            command = [PROGRAM, "floor-server", "--store-pages", pages, *server_options(named)]
            server = stack.enter_context(processes.running(command, cores.servers[i % SERVERS]))
            processes.await_line(server, "listening")
            floor.started.append(server.pid)
        load.fill(floor)
        yield floor


class Valkey(Peer):
    """Four primaries and an empty spare. As in the pool, each one's replica is on another server's cores."""

    def __init__(self, pages: int, shards: int) -> None:
        ports = processes.free_ports(4 * (SERVERS + 1))
        self.bus_ports = dict(zip(ports[::2], ports[1::2]))
        nodes = list(self.bus_ports)
        super().__init__(machine.plan_cores(shards), "valkey", pages, nodes[::2], [])
        self.replicas = nodes[1::2]

    def ask(self, port: int, *words: object) -> str:
        return processes.run([VALKEY / "valkey-cli", "-e", "-p", port, *words], self.cores.control).strip()

    def info(self, port: int, *words: object) -> dict[str, str]:
        return dict(line.split(":", 1) for line in self.ask(port, *words).splitlines() if ":" in line)

    def start(self, stack: ExitStack, port: int, cores: list[int], io_threads: int) -> None:
        settings = {
            "bind": "127.0.0.1",
            "port": port,
            "dir": stack.enter_context(processes.scratch_folder()),
            "logfile": "log",
            "save": "",
            "io-threads": io_threads,
            "repl-diskless-sync-delay": 0,
            "cluster-enabled": "yes",
            "cluster-port": self.bus_ports[port],
            "cluster-allow-replica-migration": "no",
            # With the usual limit, a migration at full speed cuts its own link.
            "client-output-buffer-limit": "replica 0 0 0",
        }
        command = [
            VALKEY / "valkey-server",
            *(word for name, value in settings.items() for word in (f"--{name}", value)),
        ]
        self.started.append(stack.enter_context(processes.running(command, cores)).pid)
        ping = [str(VALKEY / "valkey-cli"), "-p", str(port), "PING"]
        processes.wait_until(
            lambda: b"PONG" in subprocess.run(ping, capture_output=True).stdout, "Valkey to start", 20
        )

    def form_cluster(self) -> None:
        for i, port in enumerate(self.ports[:SERVERS]):
            self.ask(port, "CLUSTER", "ADDSLOTSRANGE", i * SLOTS_EACH, (i + 1) * SLOTS_EACH - 1)
        for port, bus_port in self.bus_ports.items():
            self.ask(self.ports[0], "CLUSTER", "MEET", "127.0.0.1", port, bus_port)
        self.await_agreement(lambda nodes: nodes.count("master") == len(self.bus_ports))
        for primary, replica in zip(self.ports, self.replicas):
            self.ask(replica, "CLUSTER", "REPLICATE", self.id_of(primary))
        self.await_agreement(lambda nodes: nodes.count("slave") == len(self.replicas))
        processes.wait_until(self.healthy, "Valkey's replicas", 60)

    def await_agreement(self, holds: Callable[[str], bool]) -> None:
        processes.wait_until(
            lambda: all(holds(self.ask(port, "CLUSTER", "NODES")) for port in self.bus_ports),
            "Valkey's nodes to agree",
            60,
        )

    def healthy(self) -> bool:
        return all(
            self.info(port, "CLUSTER", "INFO")["cluster_state"] == "ok" for port in self.bus_ports
        ) and all(
            self.info(port, "INFO", "replication")["master_link_status"] == "up" for port in self.replicas
        )

    def id_of(self, port: int) -> str:
        return self.ask(port, "CLUSTER", "MYID")

    def keys_on(self, port: int) -> int:
        return int(self.ask(port, "DBSIZE"))

    def own_benchmark(self, port: int, *words: object) -> processes.Command:
        """valkey-benchmark on one primary. `KEY` in `words` stands for any of its share of the pages."""
        slots = range(self.ports.index(port) * SLOTS_EACH, (self.ports.index(port) + 1) * SLOTS_EACH)
        tag = next(n for n in itertools.count() if int(self.ask(port, "CLUSTER", "KEYSLOT", n)) in slots)
        shape = ["-p", port, "-q", "-d", PAGE_BYTES, "-r", self.pages // SERVERS]
        named = (f"{{{tag}}}__rand_int__" if word == "KEY" else word for word in words)
        return [VALKEY / "valkey-benchmark", *shape, *named]

    def accesses(self, *commands: str) -> int:
        """The calls of these commands that the primaries have served."""
        counts = [self.info(port, "INFO", "commandstats") for port in self.ports[:SERVERS]]
        lines = [count.get(f"cmdstat_{name}", "calls=0") for count in counts for name in commands]
        return sum(int(line.split(",")[0].removeprefix("calls=")) for line in lines)

    def under_own_benchmark(self, clients: int, batch: int, seconds: float = 3) -> dict[str, float]:
        """Replaces the pages with valkey-benchmark's own, and has it send batches of 80% reads."""
        primaries, share = self.ports[:SERVERS], batch // SERVERS
        for port in primaries:
            self.ask(port, "FLUSHALL", "SYNC")
            fill = ["--sequential", "-P", 16, "-n", self.pages // SERVERS, "SET", "KEY", "__data__"]
            processes.run(self.own_benchmark(port, *fill), self.cores.clients)
        writes = round(share / 5)
        mix = [share - writes, "GET", "KEY", ";", writes, "SET", "KEY", "__data__", ";", "WAIT", 1, 0]
        with ExitStack() as stack:
            for port in primaries:
                flags = ("-c", clients, "--threads", 3, "--duration", 600)
                command = self.own_benchmark(port, *flags, "--", *mix)
                stack.enter_context(processes.running(command, self.cores.clients))
            time.sleep(load.WARM_UP_S)
            before, start = self.accesses("get", "set"), time.monotonic()
            [cores] = processes.cores_used([self.pids()], seconds)
            rate = (self.accesses("get", "set") - before) / (time.monotonic() - start)
        return {"accesses_per_s": rate, "store_cores": cores, "per_cpu_second": rate / cores}

    def migrate_atomically(self) -> None:
        """Moves the first primary's slots to the spare, and returns when the spare's replica has them too."""
        source, target = self.ports[0], self.ports[SERVERS]
        keys = self.keys_on(source)
        # If a source has I/O threads, Valkey 9.1.0 garbles the stream and fails the migration.
        io_threads = self.ask(source, "CONFIG", "GET", "io-threads").split()
        self.ask(source, "CONFIG", "SET", "io-threads", 1)
        self.ask(
            source, "CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, SLOTS_EACH - 1, "NODE", self.id_of(target)
        )

        def ended() -> bool:
            lines = self.ask(source, "CLUSTER", "GETSLOTMIGRATIONS").splitlines()
            state = lines[lines.index("state") + 1]
            if state in ("failed", "cancelled"):
                raise processes.Failure(f"Valkey's migration ended badly: {' '.join(lines)}")
            return state == "success"

        processes.wait_until(ended, "Valkey's migration")
        self.ask(source, "CONFIG", "SET", *io_threads)
        processes.wait_until(lambda: self.keys_on(self.replicas[SERVERS]) >= keys, "the target's replica")

    def reshard_back(self, slots: int) -> None:
        """Moves slots from the spare to the first primary, key by key, with Valkey's own tool."""
        source, target = self.ports[SERVERS], self.ports[0]
        self.ask(
            source,
            "--cluster",
            "reshard",
            f"127.0.0.1:{source}",
            "--cluster-from",
            self.id_of(source),
            "--cluster-to",
            self.id_of(target),
            "--cluster-slots",
            slots,
            "--cluster-yes",
        )


@contextmanager
def empty_valkey(pages: int, shards: int, io_threads: int) -> Iterator[Valkey]:
    valkey = Valkey(pages, shards)
    with ExitStack() as stack:
        for i, (primary, replica) in enumerate(zip(valkey.ports, valkey.replicas)):
            valkey.start(stack, primary, valkey.cores.servers[i], io_threads)
            valkey.start(stack, replica, valkey.cores.servers[(i + 1) % SERVERS], 1)
        valkey.form_cluster()
        yield valkey


@contextmanager
def filled_valkey(pages: int, shards: int, io_threads: int) -> Iterator[Valkey]:
    with empty_valkey(pages, shards, io_threads) as valkey:
        load.fill(valkey)
        yield valkey
