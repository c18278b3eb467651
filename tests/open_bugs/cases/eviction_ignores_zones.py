"""The only server of one zone is cut off from the directory. With --control the other zone has one too."""

import time

from tests.open_bugs.harness.calls import fill, status_of
from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Site

ZONES = "ba" if CONTROL else "baaa"

p = Site()
for n, zone in enumerate(ZONES):
    p.server(n, zone=zone)
p.need_up(len(ZONES))
region = p.client(timeout=2).create_region("r", 256)
fill(region, "data")
need("sound pool", p.is_well)
p.cut([10], [2])
within(14, p.evicted)
time.sleep(1)
status = status_of(lambda: region.fetch_add_many(range(256), 8, 1))
verdict(status != "ok", f"evicted: {p.evicted()}, and writes give {status}")
