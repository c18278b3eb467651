"""A pool whose servers each have a network namespace of their own, behind a link of limited speed."""

import os
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field

from harness import bare_tcp, processes
from harness.machine import Cores
from harness.pool import PROGRAM, Pool, keeping_logs

# The clients and the directories are on the switch itself, so only servers have a limit.
SWITCH = "10.214.0.1"
DIRECTORY_PORTS = (7100, 7110, 7120)


@dataclass(frozen=True)
class Link:
    """A server's port, the same in each direction, in the units of tc."""

    rate: str
    burst: str
    queue: str
    # The servers read under leases, as on bare metal. Otherwise they confirm each read with the backup.
    leased: bool = False


def enter_namespaces() -> None:
    """Runs this script again where it may make networks. All that it starts there ends with it."""
    if os.getpid() != 1:
        unshare = "unshare --map-root-user --net --pid --mount-proc --kill-child".split()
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
        ip([f"link add {name} type veth peer name eth0 netns {holder.pid}",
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
                              *self.server_options)
        preload = ["env", f"LD_PRELOAD={processes.BUILD / 'libone_clock.so'}"] if self.link.leased else []
        inside = self.plug_in_server(name, address)
        self.start(name, [*inside, *preload, *server], self.cores.of_server(number))

        def has_joined() -> bool:
            return any(each["name"] == name and each["state"] == "up" for each in self.status()["servers"])

        processes.wait_until(has_joined, f"{name} to join", 30)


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
