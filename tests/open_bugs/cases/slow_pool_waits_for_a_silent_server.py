"""Servers stall in turn, each until it is evicted, and come back. With --control only one does."""

import signal
import time

from tests.open_bugs.harness.checks import CONTROL, judge, need
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(5)
p.fill_for_bench("b", "8MiB")
for name in ["s0"] if CONTROL else ["s0", "s1", "s2", "s3"]:
    need("sound pool", p.is_well)
    p.signal(name, signal.SIGSTOP)
    began = time.monotonic()
    need("eviction", lambda: name in p.evicted())
    took = time.monotonic() - began
    p.signal(name, signal.SIGCONT)
    p.need_up(5)
judge({"seconds_to_fail_over": round(took, 1)}, at_most={"seconds_to_fail_over": 1})
