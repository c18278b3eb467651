"""One of five servers is drained at 40% of a link, under a load of mostly writes. --control has no load."""

import time

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.load import Load

RATE = 5_000_000

p = Site()
p.servers(5, "128MiB")
p.limit_links("100mbit")
if not CONTROL:
    load = Load("--rate", 4000, "--hosts", 16, "--reads", 0.1)
size, began = p.copies()["s0"] * 4096, time.monotonic()
p.run("drain", "s0", "--rate", f"{RATE}B/s", "--wait")
share = size / RATE / (time.monotonic() - began)
verdict(share < 0.95, f"the drain made {share:.0%} of its rate")
