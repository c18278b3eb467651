"""Reads and writes ranges that share pages, through two nbdkits that serve one region.

Each range has one writer, which fills it with its count of writes. So the part of a range that lies in one
page is a register whose bytes give its version, and the history calls that part a page.
"""

import ctypes
import itertools
import random
import struct
from ctypes import c_size_t, c_uint64, c_void_p

from tests.faults.harness.network import address_of
from tests.faults.harness.waiting import require, wait_for
from tests.faults.interfaces.history import GARBAGE, PAGE, History

GATEWAYS = ["h6", "h7"]
# Where the history puts the device's first byte.
FIRST_BYTE = 1 << 33
RANGES = list(itertools.pairwise(itertools.accumulate([1000, 1000, 1000, 10_000] * 16, initial=0)))


class ThroughNbd:
    threads = 4

    def __init__(self, history: History) -> None:
        self.history = history
        self.counts = [0] * len(RANGES)
        self.library = ctypes.CDLL("libnbd.so.0")
        self.library.nbd_create.restype = c_void_p
        self.handles = [[wait_for("nbdkit", lambda: self.connect(gateway)) for gateway in GATEWAYS]
                        for _ in range(self.threads)]

    def connect(self, gateway: str) -> c_void_p | None:
        handle = c_void_p(self.library.nbd_create())
        failed = self.library.nbd_connect_tcp(handle, address_of(gateway).encode(), b"10809")
        return None if failed else handle

    def step(self, thread: int) -> None:
        index = random.randrange(len(RANGES))
        writes = (index + index // self.threads) % self.threads == thread
        first, end = RANGES[index]
        cuts = [first, *range(first - first % PAGE.size + PAGE.size, end, PAGE.size), end]
        calls = [self.history.begin(thread, "write" if writes else "read", FIRST_BYTE + cut)
                 for cut in cuts[:-1]]
        if writes:
            self.counts[index] += 1
        word = struct.pack("<2I", self.counts[index], index) if writes else b"no reply"
        buffer = ctypes.create_string_buffer(word * ((end - first) // 8), end - first)
        transfer = self.library.nbd_pwrite if writes else self.library.nbd_pread
        handle = random.choice(self.handles[thread])
        failed = transfer(handle, buffer, c_size_t(end - first), c_uint64(first), 0)
        require(not failed, f"an I/O error at byte {first}")
        for call, (start, stop) in zip(calls, itertools.pairwise(cuts)):
            part = buffer.raw[start - first:stop - first]
            (call.version,) = struct.unpack_from("<I", part)
            word = struct.pack("<2I", call.version, index if call.version else 0)
            call.value = call.version if part == word * (len(part) // 8) else GARBAGE
            self.history.end(call, "ok")
