"""Pools whose daemons a case starts one by one, as an operator does."""

import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import pagepool

from tests.open_bugs.harness.checks import need, sh
from tests.open_bugs.harness.pool import BINARY, Pool

QUOTA = """
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
pid, runs, rests = int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3])
try:
    while True:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(rests)
        os.kill(pid, signal.SIGCONT)
        time.sleep(runs)
finally:
    os.kill(pid, signal.SIGCONT)
"""


class Daemons(Pool):
    def __init__(self, directories: Sequence[str], **settings: object):
        super().__init__(Path(tempfile.mkdtemp()))
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.starters: dict[str, Callable[[], object]] = {}
        self.run(
            "init",
            "--dir",
            self.config.parent,
            "--etcd-data",
            self.folder / "etcd",
            *(word for address in directories for word in ("--directory", address)),
        )
        text = self.config.read_text()
        # Servers share cores here, so they must not poll.
        settings.setdefault("busy_poll", "0s")
        lines = [f"{name} = {json.dumps(value)}" for name, value in settings.items()]
        self.config.write_text("\n".join([text, "" if "\n[settings]" in text else "[settings]", *lines, ""]))
        os.environ["PAGEPOOL_CONFIG"] = str(self.config)

    def launch(self, name: str, words: Sequence[object], **how: Any) -> "subprocess.Popen[bytes]":
        self.starters[name] = lambda: self.launch(name, words, **how)
        with open(self.config.parent / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log, **how)
        return self.processes[name]

    def crash(self, *names: str) -> None:
        """Their processes die together, and their memory stays."""
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def start_again(self, *names: str) -> None:
        for name in names:
            self.starters[name]()

    def restart(self, name: str, how: int = signal.SIGTERM) -> None:
        self.kill(name, how=how)
        self.start_again(name)

    def throttle(self, name: str, runs: float = 0.005, rests: float = 0.015) -> None:
        """Lets it run for only a part of the time, as a CPU quota does, until `quota` gets SIGTERM."""
        self.launch("quota", [sys.executable, "-c", QUOTA, self.pid(name), runs, rests])

    def copy_etcd(self) -> None:
        self.signal("etcd0", signal.SIGSTOP)
        shutil.copytree(self.folder / "etcd/etcd0/voter", self.folder / "copy")
        self.signal("etcd0", signal.SIGCONT)

    def restore_etcd(self) -> None:
        """Of a pool with one directory, which is left off."""
        self.kill("d0", "etcd0")
        time.sleep(0.5)
        shutil.rmtree(self.folder / "etcd/etcd0/voter")
        shutil.copytree(self.folder / "copy", self.folder / "etcd/etcd0/voter")
        starts = self.log("etcd0").count("starting etcd")
        self.start_again("etcd0")
        need("etcd", lambda: self.log("etcd0").count("starting etcd") > starts)

    def client(self, **options: Any) -> pagepool.Client:
        return pagepool.Client(self.config, **options)

    def pid(self, name: str) -> int:
        return self.processes[name].pid

    def runs(self, name: str) -> bool:
        return self.processes[name].poll() is None

    def send(self, number: int, *names: str) -> None:
        for name in names:
            if self.runs(name):
                super().signal(name, number)

    def kill(self, *names: str, how: int = signal.SIGKILL) -> None:
        self.send(how, *names)
        for name in names:
            self.processes[name].wait(30)

    def signal(self, name: str, number: int) -> None:
        self.send(number, name)
        if number == signal.SIGKILL:
            self.processes[name].wait()


class Local(Daemons):
    """Server sN listens on port 7000 + 10 N and runs in group 7000 + N, which tells its packets apart."""

    def __init__(self, directories: int = 1, release: Path = BINARY, **settings: object):
        super().__init__([f"127.0.0.1:{6100 + 10 * i}" for i in range(directories)], **settings)
        self.release = release  # The program of the daemons that are started from now on.
        for i in range(directories):
            self.start(f"etcd{i}", "etcd", "--name", f"d{i}")
            self.start(f"d{i}", "directory", "--name", f"d{i}")

    def start(self, name: str, *words: object) -> "subprocess.Popen[bytes]":
        group = 7000 + int(name[1:]) if re.fullmatch(r"s\d+", name) else None
        return self.launch(name, [self.release, *words], group=group)

    def server(self, n: int, *more: object, memory: str = "256MiB", zone: str = "") -> None:
        self.start(
            f"s{n}",
            "server",
            "--name",
            f"s{n}",
            "--zone",
            zone or f"s{n}",
            "--memory",
            memory,
            "--shards",
            1,
            "--listen",
            f"127.0.0.1:{7000 + 10 * n}",
            "--http",
            f"127.0.0.1:{7009 + 10 * n}",
            *more,
        )

    def servers(self, count: int, *more: object, memory: str = "256MiB") -> None:
        for n in range(count):
            self.server(n, *more, memory=memory)
        self.need_up(count)


class Site(Daemons):
    """Machine N is a namespace at 10.9.0.N. Directory N is on machine 2 + N, and server N on 10 + N."""

    def __init__(self, directories: int = 1, **settings: object):
        sh(
            "mount -t tmpfs site /run && ip link add br0 address 02:00:00:00:00:01 up type bridge"
            " && ip addr add 10.9.0.1/24 dev br0"
        )
        super().__init__([f"10.9.0.{2 + i}:7100" for i in range(directories)], **settings)
        self.count = directories
        self.machines: set[int] = set()
        for i in range(directories):
            self.start(f"etcd{i}", 2 + i, "etcd", "--name", f"d{i}")
            self.start(f"d{i}", 2 + i, "directory", "--name", f"d{i}")

    def machine(self, n: int) -> list[str]:
        """The start of a command that runs there."""
        if n not in self.machines:
            self.machines.add(n)
            sh(
                f"ip netns add m{n} && ip link add v{n} type veth peer name eth0 netns m{n}"
                f" && ip link set v{n} master br0 up && ip -n m{n} link set lo up"
                f" && ip -n m{n} addr add 10.9.0.{n}/24 dev eth0 && ip -n m{n} link set eth0 up"
                f" && ip -n m{n} route replace 10.9.0.0/24 dev eth0 congctl cubic"
            )
        return ["nsenter", f"--net=/run/netns/m{n}"]

    def start(self, name: str, machine: int, *words: object) -> None:
        self.launch(name, [*self.machine(machine), BINARY, *words])

    def server(self, i: int, *more: object, memory: str = "256MiB", shards: int = 1, zone: str = "") -> None:
        self.start(
            f"s{i}",
            10 + i,
            "server",
            "--name",
            f"s{i}",
            "--zone",
            zone or f"s{i}",
            "--memory",
            memory,
            "--shards",
            shards,
            "--listen",
            f"10.9.0.{10 + i}:7000",
            *more,
        )

    def servers(self, count: int, fill: str) -> None:
        """Starts them, and fills region `b`."""
        for i in range(count):
            self.server(i)
        self.need_up(count)
        self.fill_for_bench("b", fill)

    def limit_links(self, rate: str) -> None:
        """Of every server. The switch's port holds 20 ms and then drops. The machine's card drops nothing."""
        for n in (10 + int(name[1:]) for name in self.states()):
            sh(
                f"tc qdisc add dev v{n} root tbf rate {rate} burst 64k latency 20ms"
                f" && tc -n m{n} qdisc add dev eth0 root tbf rate {rate} burst 64k limit 64mb"
            )

    def cut(self, one: Iterable[int], other: Iterable[int], only: str = "") -> None:
        """Drops all packets between those two sets of machines, or those that match `only` in nftables."""
        a, b = ("{" + ",".join(f"10.9.0.{n}" for n in side) + "}" for side in (one, other))
        sh(
            "nft 'add table bridge t; add chain bridge t c { type filter hook forward priority 0; };"
            f" add rule bridge t c ip saddr {a} ip daddr {b} {only} drop;"
            f" add rule bridge t c ip saddr {b} ip daddr {a} {only} drop'"
        )

    def mend(self) -> None:
        """Ends every cut."""
        sh("nft delete table bridge t")

    def part_cores(self) -> None:
        """What is started from now on gets half of the cores, and what runs already gets the rest."""
        cores = sorted(os.sched_getaffinity(0))
        half = len(cores) // 2
        for process in self.processes.values():
            sh(f"taskset -a -p -c {','.join(map(str, cores[half:]))} {process.pid} >/dev/null")
        os.sched_setaffinity(0, cores[:half] or cores)

    def health(self, i: int, path: str = "/health") -> bool:
        code = f"from tests.open_bugs.harness.pool import fetch; fetch('http://127.0.0.1:7101{path}')"
        return (
            subprocess.run([*self.machine(2 + i), sys.executable, "-c", code], capture_output=True).returncode
            == 0
        )

    def need_members(self) -> None:
        need("healthy etcd", lambda: all(self.health(i, "/health/etcd") for i in range(self.count)))
