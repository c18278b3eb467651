"""Reads and writes ranges that share pages, through two nbdkits that serve one region.

Each range has one writer, which fills it with its count of writes. So the part of a range that lies in one
page is a register whose bytes give its version, and the history calls that part a page. A write that gives
an I/O error is recorded as in doubt, and the scenario says whether it may. Its writer then connects again.
"""

import itertools
import random
import struct
import time
from collections.abc import Iterable
from typing import NamedTuple

from tests.faults.harness.waiting import require
from tests.faults.interfaces.disk import Disk
from tests.faults.interfaces.history import GARBAGE, PAGE, History

GATEWAYS = ["h6", "h7"]
# Where the history puts the device's first byte.
FIRST_BYTE = 1 << 33
RANGES = list(itertools.pairwise(itertools.accumulate([1000, 1000, 1000, 10_000] * 16, initial=0)))


class Write(NamedTuple):
    gateway: str
    thread: int
    reconnections: int  # Of that thread to that gateway, before it.
    ok: bool
    invoked: int
    returned: int


def writes_in(lines: Iterable[str]) -> list[Write]:
    notes = (line.split()[2:] for line in lines if line.startswith("# write "))
    return [Write(gateway, int(thread), int(reconnections), outcome == "ok", int(invoked), int(returned))
            for gateway, thread, reconnections, outcome, invoked, returned in notes]


class ThroughNbd:
    threads = 4

    def __init__(self, history: History) -> None:
        self.history = history
        self.counts = [0] * len(RANGES)
        self.disks = [[Disk(gateway) for gateway in GATEWAYS] for _ in range(self.threads)]

    def step(self, thread: int) -> None:
        index = random.randrange(len(RANGES))
        writes = (index + index // self.threads) % self.threads == thread
        first, end = RANGES[index]
        cuts = [first, *range(first - first % PAGE.size + PAGE.size, end, PAGE.size), end]
        calls = [self.history.begin(thread, "write" if writes else "read", FIRST_BYTE + cut)
                 for cut in cuts[:-1]]
        disk = random.choice(self.disks[thread])
        if writes:
            self.counts[index] += 1
            data = struct.pack("<2I", self.counts[index], index) * ((end - first) // 8)
            ok = disk.write(first, data)
            self.history.note("write", disk.gateway, thread, disk.reconnections, "ok" if ok else "failed",
                              calls[0].invoked, time.monotonic_ns())
            if not ok:
                for call in calls:
                    call.value = self.counts[index]
                    self.history.end(call, "in_doubt", in_doubt=True)
                disk.reconnect()
                return
        else:
            data = disk.read(first, end - first) or b""
            require(data, f"an I/O error at byte {first}")
        for call, (start, stop) in zip(calls, itertools.pairwise(cuts)):
            part = data[start - first:stop - first]
            (call.version,) = struct.unpack_from("<I", part)
            word = struct.pack("<2I", call.version, index if call.version else 0)
            call.value = call.version if part == word * (len(part) // 8) else GARBAGE
            self.history.end(call, "ok")
