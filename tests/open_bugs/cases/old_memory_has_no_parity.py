"""A bit flips in a cell of a last copy, whose parity is cleared, as 0.4.0 leaves it. --control keeps it."""

import os
from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.last_copy import LastCopy

DIGEST, CELLS, CELL, ANNEX = 304, 8704, 64, 200  # By src/server/store/memory_format.h.

p = LastCopy()
file = os.open(next(Path("/dev/shm").glob("pagepool-*-s0/shard-0")), os.O_RDWR)
root = os.pread(file, 2 << 20, 0)
start = root.rindex(b"pagepool\1\0\0\0")
annexes = root.index(root[start + DIGEST:][:8], start + CELLS) + 8 - ANNEX
if not CONTROL:
    os.pwrite(file, bytes(2 * ANNEX), annexes)
word = 16 + next(at for at in range(start + CELLS, annexes, CELL) if root[at])
os.pwrite(file, bytes([root[word] ^ 1]), word)
p.resume()
judge(p.status(), at_most={"pages_unavailable": 512, "pages_lost": 512})
