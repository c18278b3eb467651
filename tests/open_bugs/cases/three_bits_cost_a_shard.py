"""A machine is lost while its partner is down. A bit flips in three stamps there. --control: two."""

import os
from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, judge, need
from tests.open_bugs.harness.last_copy import LastCopy

STAMPS = range((2 << 20) + 32 * 10, 64 << 20, 2 << 20)  # One a block, by src/server/store/memory_format.h.

p = LastCopy()
file = os.open(next(Path("/dev/shm").glob("pagepool-*-s0/shard-0")), os.O_RDWR)
written = [at for at in STAMPS if any(os.pread(file, 8, at + 16))]
need("three written pages", lambda: len(written) >= 3)
for stamp in written[: 2 if CONTROL else 3]:
    os.pwrite(file, bytes([os.pread(file, 1, stamp)[0] ^ 0b10]), stamp)
p.resume()
judge(p.status(), at_most={"pages_unavailable": 512, "pages_lost": 512})
