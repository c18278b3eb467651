"""A machine is lost while its partner is down. A bit flips in three stamps there. --control: two."""

import os
import signal
import time
from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, judge, need, within
from tests.open_bugs.harness.daemons import Local

STAMPS = range((2 << 20) + 32 * 10, 64 << 20, 2 << 20)  # One a block, by src/server/store/memory_format.h.

p = Local()
p.servers(2, memory="64MiB")
p.fill_for_bench("b", "64MiB")
p.send(signal.SIGSTOP, "s0", "s1")
p.crash("s0")
p.kill("s1")
file = os.open(next(Path("/dev/shm").glob("pagepool-*-s0/shard-0")), os.O_RDWR)
written = [at for at in STAMPS if any(os.pread(file, 8, at + 16))]
need("three written pages", lambda: len(written) >= 3)
for stamp in written[: 2 if CONTROL else 3]:
    os.pwrite(file, bytes([os.pread(file, 1, stamp)[0] ^ 0b10]), stamp)
p.start_again("s0")
p.server(2)  # Room for second copies.
need("servers", lambda: p.states().get("s2") == "up" and p.states()["s1"] == "down")
time.sleep(1)
within(8, lambda: p.status()["pages_unavailable"] == 0)
judge(p.status(), at_most={"pages_unavailable": 512, "pages_lost": 512})
