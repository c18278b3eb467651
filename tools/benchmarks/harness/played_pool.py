"""Three real directories with their etcd, and servers, agents and guests that `stand-ins` plays.

`pagepool up` would not do: this pool has no real server, and its leader gets a core of its own.
"""

import json
import os
import re
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import machine, processes, program
from harness.pool import PROGRAM, Pool, keeping_logs

DIRECTORIES = ("d0", "d1", "d2")
# Each directory takes the next few ports too. The played servers' begin at 17,000.
FIRST_PORT = 16100
# Each process of `stand-ins` has a number, which goes into its addresses.
VICTIMS_GROUP, FIRST_HOSTS_GROUP = 63, 64
VIEW_TYPE = 51
SHOWN = ("s", "leader_cpu_s", "leader_in", "commits", "etcd_mb", "view_mb", "servers_cpu_s", "hosts_cpu_s")

Counts = defaultdict[str, float]


@dataclass
class Troupe:
    """Some `stand-ins` processes of one kind."""

    members: list["subprocess.Popen[str]"]

    def tell(self, number: int, line: str) -> None:
        print(line, file=self.members[number % len(self.members)].stdin, flush=True)

    def tell_all(self, line: str) -> None:
        for number in range(len(self.members)):
            self.tell(number, line)

    def stats(self) -> Counts:
        self.tell_all("stats")
        sums: Counts = defaultdict(float)
        for member in self.members:
            line = next(iter(member.stdout or ()), None)
            if line is None:
                raise processes.Failure(f"stand-ins ended with code {member.wait()}")
            for key, value in json.loads(line).items():
                sums[key] += value
        return sums

    def total(self, measure: Callable[[int], float]) -> float:
        return sum(measure(member.pid) for member in self.members)


class PlayedPool:
    """The leader has the first core. The standbys, etcd and this script share a quarter of the cores."""

    def __init__(self, stack: ExitStack, folder: Path, settings: Sequence[str], is_verbose: bool) -> None:
        self.stack, self.is_verbose = stack, is_verbose
        end = 1 + max(len(machine.ALLOWED) // 4, 1)
        self.own, control, self.rest = machine.ALLOWED[:1], machine.ALLOWED[1:end], machine.ALLOWED[end:]
        os.sched_setaffinity(0, control)
        self.pool = Pool(folder, machine.Cores([], control, []), [])
        self.directories: dict[str, "subprocess.Popen[str]"] = {}
        self.leader = ""
        self.terms: dict[str, float] = {}
        self.longest_turn_s = 0.0
        self.start_directories(settings)
        self.servers = self.troupe("servers", range(len(self.rest)))
        self.victim = self.troupe("servers", [VICTIMS_GROUP])
        self.hosts = self.troupe("hosts", range(FIRST_HOSTS_GROUP, FIRST_HOSTS_GROUP + len(self.rest)))

    def start(self, name: str, command: processes.Command, cores: list[int]) -> "subprocess.Popen[str]":
        log = self.stack.enter_context((self.pool.folder / f"{name}.log").open("w"))
        process = self.stack.enter_context(subprocess.Popen(
            processes.confined(command, cores), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log,
            text=True))
        # Only a guard that is asked to stop takes its etcd along.
        self.stack.callback(process.terminate if name.startswith("etcd") else process.kill)
        return process

    def start_directories(self, settings: Sequence[str]) -> None:
        folder, control = self.pool.folder, self.pool.cores.control
        addresses = (f"--directory=127.0.0.1:{FIRST_PORT + 10 * at}" for at in range(len(DIRECTORIES)))
        processes.run([PROGRAM, "init", "--dir", folder, "--etcd-data", folder / "etcd", *addresses], control)
        for name in DIRECTORIES:
            self.start(f"etcd-{name}", self.pool.command("etcd", "--name", name), control)
            self.directories[name] = self.start(name, self.pool.command("directory", "--name", name), control)
        threading.Thread(target=self.follow_leader, daemon=True).start()
        processes.wait_until(lambda: self.status().get("leader"), "a leader", 40)
        self.pool.call("rebalance", "--off")
        for setting in settings:  # Some must change before others can.
            self.pool.call("settings", f"--set={setting}")

    def troupe(self, kind: str, groups: Iterable[int]) -> Troupe:
        command = [processes.BUILD / "stand-ins", self.pool.folder / "pool.toml", kind]
        return Troupe([self.start(f"{kind}{group}", [*command, group], self.rest) for group in groups])

    def follow_leader(self) -> None:
        logs = {name: (self.pool.folder / f"{name}.log").open() for name in DIRECTORIES}
        while True:
            for self.leader in (name for name, log in logs.items() if "leading from" in log.read()):
                for name, process in list(self.directories.items()):
                    cores = self.own if name == self.leader else self.pool.cores.control
                    with suppress(FileNotFoundError):
                        processes.confine(process.pid, cores)
            time.sleep(0.02)

    def status(self, *options: str) -> Any:
        """Empty if no leader answers. A check that fails still gives its answer."""
        command = processes.confined(self.pool.command("status", "--json", *options), self.pool.cores.control)
        return json.loads(subprocess.run(command, capture_output=True, text=True).stdout or "{}")

    def evictions(self) -> int:
        return sum((self.pool.folder / f"{name}.log").read_text().count(" evicting ") for name in DIRECTORIES)

    def counts(self) -> Counts:
        """Since the start. Also brings `terms` and `longest_turn_s` up to date."""
        sums: Counts = defaultdict(float)
        for name, process in self.directories.items():
            if process.poll() is not None:
                last_words = (self.pool.folder / f"{name}.log").read_text()[-500:]
                raise processes.Failure(f"{name} ended with code {process.returncode}: {last_words}")
            page, = self.pool.pages_of_directories("/metrics", name)
            metrics = {key: float(value) for key, value in re.findall(r"(?m)^pagepool_(\w+) (\S+)$", page)}
            self.terms[name] = metrics["directory_terms_total"]
            if name == self.leader:  # Standbys share a crowded core.
                self.longest_turn_s = max(self.longest_turn_s, metrics["longest_turn_seconds"])
            sums[f"{name}_cpu_s"] = max(processes.thread_seconds(process.pid))
            sums["commits"] += metrics["directory_commits_total"]
            sums["leader_in"] += metrics["directory_messages_total"]
            sums["etcd_mb"] += metrics["directory_committed_bytes_total"] / 1e6
        for kind, troupe in (("servers", self.servers), ("hosts", self.hosts)):
            sums[f"{kind}_cpu_s"] = troupe.total(lambda pid: sum(processes.thread_seconds(pid)))
            sums.update({f"{kind}_{key}": value for key, value in troupe.stats().items()
                         if key.startswith(("frames", "bytes", "note"))})
        sums["view_mb"] = sums[f"servers_bytes_{VIEW_TYPE}"] / 1e6
        return sums

    @contextmanager
    def step(self, name: str) -> Iterator[Counts]:
        """Prints what the directories, etcd and the played machines did meanwhile, and fills that in."""
        before, began = self.counts(), time.monotonic()
        work: Counts = defaultdict(float)
        try:
            yield work
        finally:
            work["s"] = time.monotonic() - began
            work.update({key: value - before[key] for key, value in self.counts().items()})
            work["leader_cpu_s"] = max(work[f"{each}_cpu_s"] for each in self.directories)
            shown = [key for key in work if work[key]] if self.is_verbose else SHOWN
            program.show(name, {**{key: work[key] for key in shown}, "turn_ms": self.longest_turn_s * 1e3,
                                "terms": round(sum(self.terms.values()))})


@contextmanager
def played_pool(settings: Sequence[str], is_verbose: bool) -> Iterator[PlayedPool]:
    """etcd is on a tmpfs, so that no disk sets the pace."""
    if len(machine.ALLOWED) < 3:
        raise processes.Failure("it needs three cores at least")
    os.environ["PAGEPOOL_AGENT"] = "none"
    with processes.scratch_folder("/dev/shm") as folder, keeping_logs(folder), ExitStack() as stack:
        yield PlayedPool(stack, folder, settings, is_verbose)
