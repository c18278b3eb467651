"""A snapshot of a running daemon, as a hypervisor would take it, but for its sockets."""

import ctypes
import os
import re
from pathlib import Path

from tests.faults.harness.waiting import log

LARGEST_MAPPING = 64 << 20  # A thread's heap in glibc. Larger private ones are only reserved.
PTRACE_DETACH, PTRACE_GETREGSET, PTRACE_SETREGSET, PTRACE_SEIZE = 17, 0x4204, 0x4205, 0x4206
GENERAL_REGISTERS, ANY_THREAD = 1, 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def ptrace(request: int, thread: int, address: int = 0, data: int = 0) -> None:
    if LIBC.ptrace(request, thread, ctypes.c_void_p(address), ctypes.c_void_p(data)) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace {request:#x} of {thread}")


def copy_registers(request: int, paused_thread: int, registers: bytearray) -> None:
    span = (ctypes.c_size_t * 2)(ctypes.addressof(ctypes.c_char.from_buffer(registers)), len(registers))
    ptrace(PTRACE_SEIZE, paused_thread)
    os.waitpid(paused_thread, ANY_THREAD)
    ptrace(request, paused_thread, GENERAL_REGISTERS, ctypes.addressof(span))
    ptrace(PTRACE_DETACH, paused_thread)


def waiting_places(proc: Path) -> list[list[str]] | None:
    """The stack and the instruction of each thread of a paused process, if all are in system calls."""
    calls = [file.read_text().split() for file in sorted(proc.glob("task/*/syscall"))]
    return [call[-2:] for call in calls] if all(call[0] not in ("-1", "running") for call in calls) else None


def descriptors(proc: Path) -> dict[str, str]:
    return {link.name: os.readlink(link) for link in (proc / "fd").iterdir()}


def private_spans(proc: Path) -> list[tuple[int, int]]:
    found = re.findall(r"(\w+)-(\w+) rw-p ", (proc / "maps").read_text())
    return [(int(first, 16), int(end, 16)) for first, end in found]


class Image:
    def __init__(self, paused: Path) -> None:
        """`paused` is the process's folder in /proc."""
        self.proc = paused
        self.places = waiting_places(paused)
        self.descriptors = descriptors(paused)
        self.registers = {int(task.name): bytearray(1024) for task in (paused / "task").iterdir()}
        for thread, registers in self.registers.items():
            copy_registers(PTRACE_GETREGSET, thread, registers)
        names = re.findall(r"(?m) rw-s .* (/\S+/shard-\d+)$", (paused / "maps").read_text())
        self.files = {Path(name): Path(name).read_bytes() for name in set(names)}
        with (paused / "mem").open("rb", 0) as memory:
            self.memory = {first: os.pread(memory.fileno(), end - first, first)
                           for first, end in private_spans(paused) if end - first <= LARGEST_MAPPING}

    def fits(self) -> bool:
        """Whether what the image leaves out is as it was, in the process that is paused again."""
        spans = private_spans(self.proc)
        is_mapped = all(any(first <= address <= end - len(data) for first, end in spans)
                        for address, data in self.memory.items())
        same = (self.places is not None and self.places == waiting_places(self.proc), is_mapped,
                self.descriptors == descriptors(self.proc))
        log(f"whether the threads, mappings and descriptors of {self.proc} fit its image: {same}")
        return all(same)

    def put_back(self) -> None:
        for thread, registers in self.registers.items():
            copy_registers(PTRACE_SETREGSET, thread, registers)
        with (self.proc / "mem").open("r+b", 0) as memory:
            for address, data in self.memory.items():
                os.pwrite(memory.fileno(), data, address)
        for path, data in self.files.items():
            with path.open("r+b") as file:
                file.write(data)
