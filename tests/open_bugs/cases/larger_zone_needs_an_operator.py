"""The larger of two zones loses power, with five of seven clients. With --control it has no client."""

import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, sh, verdict, within
from tests.open_bugs.harness.daemons import Site

p = Site()
for n in range(5):
    p.server(n, zone="small" if n < 2 else "large")
p.need_up(5)
p.fill_for_bench("r", "32MiB")
clients = [p.client(timeout=2) for _ in range(2)]
region = clients[0].open_region("r")
if not CONTROL:
    p.start("job", 12, *"bench --region r --reads 1 --hosts 5 --rate 50 --duration 0".split())
    need("job", lambda: len(p.hosts()) == 7)
time.sleep(1)
sh("printf 'link set v%s down\\n' 12 13 14 | ip -batch -")
within(12, lambda: len(p.evicted()) >= 3)
status = status_of(lambda: region.read_many(range(0, 8192, 8), bytearray(1024 * 4096)))
verdict(status != "ok", f"{len(p.evicted())} of 3 lost servers are evicted, and reads give {status}")
