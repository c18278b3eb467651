"""A job of five clients is killed, and two clients run on. The larger of two zones then loses power.

With --control the job ends cleanly.
"""

import signal
import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, sh, verdict, within
from tests.open_bugs.harness.daemons import Site

p = Site(host_retirement="15s")  # Only so that the case need not wait for ten minutes.
for n in range(5):
    p.server(n, zone="small" if n < 2 else "large")
p.need_up(5)
p.fill_for_bench("r", "32MiB")
clients = [p.client(timeout=2, name=f"live{n}") for n in range(2)]
region = clients[0].open_region("r")
words = "bench --region r --reads 1 --hosts 5 --rate 50 --duration 0".split()
p.start("job", 200, *words)
need("job", lambda: len(p.hosts()) == 7)
time.sleep(1)
p.kill("job", how=signal.SIGTERM if CONTROL else signal.SIGKILL)
time.sleep(7)  # Its leases run out.

sh("printf 'link set v%s down\\n' 12 13 14 | ip -batch -")
p.kill("s2", "s3", "s4")
need("timeout of the killed clients", lambda: len(p.hosts()) == 2)
within(12, lambda: len(p.evicted()) >= 3)
status = status_of(lambda: region.read_many(range(0, 8192, 8), bytearray(1024 * 4096)))
verdict(status != "ok", f"{len(p.evicted())} of 3 lost servers are evicted, and reads give {status}")
