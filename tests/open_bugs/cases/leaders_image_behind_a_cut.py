"""One of two servers is cut off, and the other goes on with a new third. etcd then goes back to a copy.

The directory now reaches only the first. With --control etcd does not go back.
"""

import time

from tests.open_bugs.harness.calls import fill, survey
from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Site

p = Site(return_wait="0s")
p.servers(2, "64KiB")
client = p.client(timeout=20)
region = client.create_region("r", 64)
fill(region, "old")
need("sound pool", p.is_well)
p.copy_etcd()
p.cut([10], [2, 11, 12])
need("eviction", p.evicted)
p.server(2)
p.need_repair()
fill(region, "new")
client.close()
time.sleep(2)  # The first server gives up its connection, on which its eviction waits.
if CONTROL:
    p.kill("d0")
else:
    p.restore_etcd()
p.mend()
p.cut([11, 12], [2, 10])
p.start_again("d0")
within(12, lambda: "s1" in p.evicted())
time.sleep(2)
found = survey(p.client(timeout=0.5).open_region("r"), 8)
verdict("old" in found, f"every page was written as 'new', and they read as {found}")
