"""A process that the scenario started, and what can be done to it."""

import errno
import mmap
import os
import re
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

from tests.faults.harness.waiting import PATIENCE, log

PAGE_SIZE = 4096


def filled_pages(file: int) -> list[int]:
    """The offsets of the pages of a sparse file that are in no hole."""
    pages = [-PAGE_SIZE]
    try:
        while True:
            pages.append(os.lseek(file, pages[-1] + PAGE_SIZE, os.SEEK_DATA))
    except OSError as error:
        if error.errno != errno.ENXIO:
            raise
    return pages[1:]


class Process:
    def __init__(self, name: str, command: list[str], folder: Path,
                 clock_library: Path | None = None) -> None:
        """With `clock_library`, its clock stands still whenever it is paused."""
        self.name = name
        self.command = command
        self.log_path = folder / f"{name}.log"
        self.environment = dict(os.environ)
        self.missed_time: mmap.mmap | None = None
        self.paused_at: int | None = None
        if clock_library:
            path = folder / f"{name}.missed"
            path.write_bytes(bytes(8))
            with path.open("r+b") as file:
                self.missed_time = mmap.mmap(file.fileno(), 8)
            self.environment |= {"LD_PRELOAD": str(clock_library), "MISSED_TIME_FILE": str(path),
                                 "ASAN_OPTIONS": "verify_asan_link_order=0"}
        self.start()

    def start(self) -> None:
        with self.log_path.open("a") as output:
            # In the caller's session it would get SIGHUP if the caller's shell ended while it was paused.
            self.child = subprocess.Popen(self.command, stdout=output, stderr=output, env=self.environment,
                                          start_new_session=True)
        self.proc = Path(f"/proc/{self.child.pid}")
        self.meant_to_run = True
        log(f"started {self.name}")

    @property
    def crashed(self) -> bool:
        return self.meant_to_run and self.child.poll() is not None

    def kill(self) -> None:
        """As when its machine loses power, so a server's memory goes too."""
        self.lose_memory()
        self.kill_process()
        self.lose_memory()  # It may have been starting.

    def lose_memory(self) -> None:
        if "server" in self.command:
            options = dict(zip(self.command, self.command[1:]))
            name, listen = options["--name"], options.get("--listen", ":7000")
            for folder in Path("/dev/shm").glob(f"pagepool-*-{listen.split(':')[1]}-{name}"):
                shutil.rmtree(folder, ignore_errors=True)

    def kill_process(self) -> None:
        if self.child.poll() is None:
            self.meant_to_run = False
            self.paused_at = None
            self.child.kill()
            log(f"killed {self.name}")
            self.child.wait()

    def finish(self, terminate: bool = True) -> int:
        self.meant_to_run = False
        if terminate:
            self.child.terminate()
        return self.child.wait(PATIENCE)

    def pause(self) -> None:
        self.child.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        self.paused_at = time.monotonic_ns()
        log(f"paused {self.name}")

    def resume(self) -> None:
        if self.missed_time and self.paused_at:
            (missed,) = struct.unpack("q", self.missed_time)
            struct.pack_into("q", self.missed_time, 0, missed + time.monotonic_ns() - self.paused_at)
        self.paused_at = None
        self.child.send_signal(signal.SIGCONT)
        log(f"resumed {self.name}")

    def resident_bytes(self) -> int:
        return int((self.proc / "statm").read_text().split()[1]) * PAGE_SIZE

    def descriptors(self) -> int:
        return len(os.listdir(self.proc / "fd"))

    def frames_starting_with(self, start: bytes) -> list[int]:
        """The addresses of the frames that begin so. A page of a file need not be in the page tables."""
        frames = []
        maps = (self.proc / "maps").read_text()
        for *numbers, path in re.findall(r"(?m)^(\w+)-(\w+) rw-s (\w+) .* (/\S+/shard-\d+)$", maps):
            first, end, offset = (int(number, 16) for number in numbers)
            with open(path, "rb") as file:
                frames += [first + place - offset for place in filled_pages(file.fileno())
                           if 0 <= place - offset < end - first
                           and os.pread(file.fileno(), len(start), place) == start]
        return frames

    def flip_bit(self, address: int) -> None:
        with (self.proc / "mem").open("r+b") as memory:
            os.pwrite(memory.fileno(), bytes([os.pread(memory.fileno(), 1, address)[0] ^ 4]), address)
        log(f"flipped a bit in {self.name}")
