"""A region grows in a half-full pool, as each of two zones returns from a stall. --control has no stall."""

import collections
import signal
import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
for n in range(4):
    p.server(n, memory="1GiB", zone="ab"[n // 2])
p.need_up(4)
p.fill_for_bench("b", "1000MiB")
region = p.client(timeout=10).create_region("growing", 1)
seen = collections.Counter()
for zone in [["s0", "s1"], ["s2", "s3"]]:
    if not CONTROL:
        p.send(signal.SIGSTOP, *zone)
        time.sleep(2.8)
        p.send(signal.SIGCONT, *zone)
    end = time.monotonic() + 4
    while time.monotonic() < end:
        seen[status_of(lambda: region.grow(region.pages + 1))] += 1
        time.sleep(0.002)
    need("repair", lambda: p.status()["pages_short_of_copies"] == 0)
need("room", lambda: status_of(lambda: region.grow(region.pages + 2000)) == "ok", 10)
verdict("no_space" in seen, f"growing by one page, with room for 2,000, gave {dict(seen)}")
