"""The link between two zones fails while a server of the larger is being replaced. Clients reach both.

With --control the replacement ends before the cut.
"""

import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, require, verdict, within
from tests.open_bugs.harness.daemons import Site

p = Site()
for n in range(6):
    p.server(n, zone="small" if n < 2 else "large")
p.need_up(6)
p.run("rebalance", "--off")
p.fill_for_bench("r", "32MiB")
region = p.client(timeout=2).open_region("r")
p.server(6, zone="large")
p.need_up(7)
p.run("replace", "s2", "s6", *(["--wait"] if CONTROL else ["--rate", "500KB/s"]))
time.sleep(3)
require(p.status()["pages_in_one_zone"] == 0, "some pages are in one zone")

p.cut([2, 10, 11], range(12, 17))
within(20, lambda: len(p.evicted()) >= 4)
status = status_of(lambda: region.fetch_add_many(range(0, 8192, 8), 0, 1))
verdict(status != "ok", f"{len(p.evicted())} servers are evicted, and writes give {status}")
