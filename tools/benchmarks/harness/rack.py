"""A pool whose servers each have a network namespace of their own, behind a link of limited speed."""

import os
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass, field
from http.client import HTTPConnection
from pathlib import Path

from harness import bare_tcp, processes
from harness.machine import Cores
from harness.pool import PROGRAM, Pool, keeping_logs

# The clients and the directories are on the switch itself, so only servers have a limit.
SWITCH = "10.214.0.1"
DIRECTORY_PORTS = (7100, 7110, 7120)
SERVER_HTTP_PORT = 7200


@dataclass(frozen=True)
class Link:
    """A server's port, the same in each direction, in the units of tc."""

    rate: str
    burst: str
    queue: str
    # The servers read under leases, as on bare metal. Otherwise they confirm each read with the backup.
    leased: bool = False
    # Packets are received on a server's last core, as with a real card. Otherwise whoever sends a packet also
    # runs the switch and the receiver's TCP. Only root may ask for this.
    offloaded: bool = False


def enter_namespaces(as_root: bool = False) -> None:
    """Runs this script again where it may make networks. All that it starts there ends with it."""
    if os.getpid() != 1:
        user = [] if as_root else ["--map-root-user"]
        unshare = ["unshare", *user, "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp(unshare[0], [*unshare, sys.executable, *sys.argv])
    subprocess.run("mount -t tmpfs -o huge=always,size=100% memory /dev/shm".split(), check=True)
    ip(["link set lo up", "link add switch type bridge", f"address add {SWITCH}/16 dev switch",
        "link set switch up"])


def address_of(server: int) -> str:
    return f"10.214.1.{server + 1}"


def entering(pid: int) -> list[str]:
    """The start of a command that runs in the network namespace of that process."""
    return ["nsenter", f"--net=/proc/{pid}/ns/net"]


def ip(lines: Sequence[str], inside: Sequence[str] = ()) -> None:
    subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def receive_on(core: int, device: str, inside: Sequence[str] = ()) -> None:
    """By receive packet steering. /sys shows the devices of the namespace in which it was mounted."""
    mask = ",".join([f"{1 << core % 32:x}", *["0"] * (core // 32)])
    script = f"mount -t sysfs sysfs /sys && echo {mask} > /sys/class/net/{device}/queues/rx-0/rps_cpus"
    subprocess.run([*inside, "unshare", "--mount", "sh", "-c", script], check=True)


def unplug(name: str) -> float:
    """Takes a server off the switch, which tells nobody. Returns a time just before that."""
    before = time.monotonic()
    ip([f"link set {name} nomaster"])
    return before


def send_bare_tcp(pool: Pool, pages: int, pages_per_s: int, cores: list[int]) -> None:
    """Into the port of server s0."""
    script = [sys.executable, bare_tcp.__file__]
    with processes.running([*entering(pool.pid("s0")), *script], cores) as receiver:
        processes.await_line(receiver, "listening")
        processes.run([*script, address_of(0), pages, pages_per_s], cores)


@dataclass
class Rack(Pool):
    link: Link
    stack: ExitStack = field(default_factory=ExitStack)

    def start(self, name: str, command: processes.Command, cores: list[int]) -> None:
        log = self.stack.enter_context((self.folder / f"{name}.log").open("w"))
        process = subprocess.Popen(processes.confined(command, cores), stdout=log, stderr=log)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        (self.folder / f"{name}.pid").write_text(str(process.pid))

    def start_directories(self, settings: Sequence[str]) -> None:
        addresses = [f"--directory={SWITCH}:{port}" for port in DIRECTORY_PORTS]
        processes.run([PROGRAM, "init", "--dir", self.folder, "--etcd-data", self.folder, *addresses],
                      self.cores.control)
        with (self.folder / "pool.toml").open("a") as file:
            for name, _, value in (setting.partition("=") for setting in settings):
                print(name, "=", value if value.isdigit() else f'"{value}"', file=file)
        for number in range(len(DIRECTORY_PORTS)):
            self.start(f"etcd{number}", self.command("etcd", "--name", f"d{number}"), self.cores.control)
            self.start(f"d{number}", self.command("directory", "--name", f"d{number}"), self.cores.control)

    def plug_in(self, name: str, address: str) -> list[str]:
        """Makes a namespace on the switch, and returns the start of a command that runs in it."""
        holder = self.stack.enter_context(
            processes.running(["unshare", "--net", "sh", "-c", "echo ready; exec cat"], self.cores.control))
        processes.await_line(holder, "ready")
        inside = entering(holder.pid)
        ip([f"link add {name} mtu {os.environ.get('MTU', 1500)} type veth peer name eth0 mtu {os.environ.get('MTU', 1500)} netns {holder.pid}",
            f"link set {name} master switch up"])
        self.stack.callback(ip, [f"link delete {name}"])
        ip(["link set lo up", "link set eth0 up", f"address add {address}/16 dev eth0"], inside)
        return inside

    def plug_in_server(self, name: str, address: str) -> list[str]:
        """Like plug_in(), behind a link of limited speed."""
        inside = self.plug_in(name, address)
        limit = ["root", "tbf", "rate", self.link.rate, "burst", self.link.burst, "limit", self.link.queue]
        subprocess.run(["tc", "qdisc", "add", "dev", name, *limit], check=True)
        subprocess.run([*inside, "tc", "qdisc", "add", "dev", "eth0", *limit], check=True)
        return inside

    def add_server(self) -> None:
        number = len(self.names("s"))
        name, address = f"s{number}", address_of(number)
        server = self.command("server", "--name", name, "--zone", name, "--listen", f"{address}:7000",
                              "--http", f"{address}:{SERVER_HTTP_PORT}", *self.server_options)
        preload = ["env", f"LD_PRELOAD={processes.BUILD / 'libone_clock.so'}"] if self.link.leased else []
        inside = self.plug_in_server(name, address)
        self.start(name, [*inside, *preload, *server], self.cores.of_server(number))

        def has_joined() -> bool:
            return any(each["name"] == name and each["state"] == "up" for each in self.status()["servers"])

        processes.wait_until(has_joined, f"{name} to join", 30)
        if self.link.offloaded:
            self.offload(name, inside, self.cores.of_server(number))

    def seat_threads(self, name: str, shards: list[int], others: list[int]) -> None:
        for thread in Path(f"/proc/{self.pid(name)}/task").iterdir():
            is_shard = (thread / "comm").read_text().startswith("shard")
            os.sched_setaffinity(int(thread.name), shards if is_shard else others)

    def offload(self, name: str, inside: list[str], cores: list[int]) -> None:
        """Moves the work on the server's packets, in both directions, off its shards' cores."""
        *shards, card = cores
        self.seat_threads(name, shards, cores)
        receive_on(card, name)
        receive_on(card, "eth0", inside)
        # To wake a halted virtual core would cost the sender as much as the work that it hands over.
        spin = ["chrt", "--idle", 0, "sh", "-c", "while :; do :; done"]
        self.stack.enter_context(processes.running(spin, [card]))

    def counts(self, name: str) -> Counter[str]:
        """The server's reads, writes and refusals so far, and its rare events by name."""
        with closing(HTTPConnection(address_of(int(name[1:])), SERVER_HTTP_PORT)) as connection:
            connection.request("GET", "/metrics")
            page = connection.getresponse().read().decode()
        names = r'shard_(reads|writes|refusals)_total|events_total.*event="(\w+)"'
        counts: Counter[str] = Counter()
        for kind, event, count in re.findall(rf"(?m)^pagepool_(?:{names}).* (\S+)$", page):
            counts[kind or event] += round(float(count))
        return counts


@contextmanager
def empty_rack(
    cores: Cores, servers: int, server_options: processes.Command, settings: Sequence[str], link: Link
) -> Iterator[Rack]:
    """Nothing moves in it unasked. The script must have called enter_namespaces()."""
    with processes.scratch_folder() as folder:
        rack = Rack(folder, cores, server_options, link)
        with rack.stack, keeping_logs(folder):
            rack.start_directories(settings)
            for _ in range(servers):
                rack.add_server()
            rack.call("rebalance", "--off")
            yield rack
