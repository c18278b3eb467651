"""A region grows as each of two servers, 60% full, returns from a stall. --control has no stall."""

import collections
import signal
import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(2, memory="2GiB")
p.fill_for_bench("b", "1200MiB")
region = p.client(timeout=10).create_region("growing", 1)
seen = collections.Counter()
for name in ("s0", "s1"):
    if not CONTROL:
        p.send(signal.SIGSTOP, name)
        time.sleep(1)
        p.send(signal.SIGCONT, name)
    end = time.monotonic() + 4
    while time.monotonic() < end:
        seen[status_of(lambda: region.grow(region.pages + 1))] += 1
        time.sleep(0.002)
    need("repair", lambda: p.status()["pages_short_of_copies"] == 0)
need("room", lambda: status_of(lambda: region.grow(region.pages + 50_000)) == "ok", 10)
verdict("no_space" in seen, f"growing by one page, with room for 50,000, gave {dict(seen)}")
