"""s0 crashes, so s1 reads under the grants of s2, which is drained. The directory ends, and then s2.

With --control s2 is switched off before the crash.
"""

import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local

PAGES = 2048


def is_served():
    try:
        region.read_range_many(range(PAGES), 0, bytearray(8 * PAGES), timeout=0.5)
    except pagepool.Error:
        return False
    return True


p = Local()
p.servers(3)
p.run("drain", "s2", "--wait")
region = pagepool.Client(timeout=10).create_region("r", PAGES)
region.write_many(range(PAGES), bytes([1]) * 4096 * PAGES)
if CONTROL:
    p.kill("s2")
    need("eviction", lambda: "s2" in p.evicted())
p.kill("s0")
need("eviction", lambda: "s0" in p.evicted())
need("reads from the survivor", is_served)
p.kill("d0")
if not CONTROL:
    p.kill("s2")
time.sleep(1)  # The last grant runs out.
verdict(not within(10, is_served), "10 s after the drained server was switched off, no read succeeded")
