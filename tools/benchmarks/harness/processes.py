"""Starts, confines, measures and stops processes."""

import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Optional

from harness import machine

BUILD = Path(os.environ.get("BUILD", Path(__file__).parents[3] / "build")).resolve()

Command = Sequence[object]


class Failure(Exception):
    """The benchmark cannot go on."""


def confined(command: Command, cores: list[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)]


def run(command: Command, cores: list[int], timeout_s: float = 600) -> str:
    """Returns the output of a command that must succeed."""
    done = subprocess.run(confined(command, cores), capture_output=True, text=True, timeout=timeout_s)
    if done.returncode != 0:
        raise Failure(f"{' '.join(map(str, command))} failed: {done.stderr or done.stdout}")
    return done.stdout


@contextmanager
def running(command: Command, cores: list[int]) -> Iterator["subprocess.Popen[str]"]:
    """A process with pipes for input and output, which is killed on the way out."""
    pipe = subprocess.PIPE
    with subprocess.Popen(confined(command, cores), stdin=pipe, stdout=pipe, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def await_line(process: "subprocess.Popen[str]", start: str) -> None:
    if not any(line.startswith(start) for line in process.stdout or ()):
        raise Failure(f"a process ended with code {process.wait()} before it said '{start}'")


def wait_until(
    condition: Callable[[], object], what: str, timeout_s: float = 300, pause_s: float = 0.01
) -> float:
    """Returns the time at which the condition was seen to hold."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise Failure(f"waited {timeout_s} s for {what}")
        time.sleep(pause_s)
    return time.monotonic()


@contextmanager
def scratch_folder(parent: Optional[str] = None) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="pagepool-bench-", dir=parent) as folder:
        yield Path(folder)


def free_ports(count: int) -> list[int]:
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        ports = [listener.getsockname()[1] for listener in listeners]
    return ports


def confine(pid: int, cores: list[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(ProcessLookupError):
            if not os.sched_getaffinity(int(thread.name)) <= set(cores):
                os.sched_setaffinity(int(thread.name), cores)


def cpu_seconds(pids: Iterable[int], only_system: bool = False) -> float:
    """User and system time of these processes and the children that they have waited for."""
    ticks = 0
    for pid in pids:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        ticks += sum(map(int, fields[12:15:2] if only_system else fields[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def thread_seconds(pid: int) -> list[float]:
    """Of each thread. Finer than the ticks of cpu_seconds."""
    return [int(task.read_text().split()[0]) / 1e9 for task in Path(f"/proc/{pid}/task").glob("*/schedstat")]


def cores_used(groups: Sequence[Sequence[int]], seconds: float) -> list[float]:
    """Watches each group of processes for a time, and returns the cores that each kept busy."""
    start, before = time.monotonic(), [cpu_seconds(pids) for pids in groups]
    time.sleep(seconds)
    return [(cpu_seconds(pids) - used) / (time.monotonic() - start) for pids, used in zip(groups, before)]


def resident_bytes(pid: int, peak: bool = False) -> int:
    return machine.kilobytes(Path(f"/proc/{pid}/status"), "VmHWM" if peak else "VmRSS") * 1024
