"""One of two servers is lost, so a guest's batches of writes wait. Another guest reads single pages.

With --control no server is lost.
"""

import time

from tests.open_bugs.harness.checks import CONTROL, require, verdict
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.guests import Guests

WRITER = """
import pagepool
region = pagepool.Client(timeout=60).open_region("b")
while True:
    region.write_many(range(1024), bytes(4096 * 1024))
"""

p = Site()
p.servers(2, "8MiB")
p.fill_for_bench("other", "8MiB")
guests = Guests(p)
if not CONTROL:
    p.kill("s1")
    time.sleep(2)
require(guests.read_lightly("other", 2, timeout=2)[0] == 0, "reads fail with no writer")
guests.start(WRITER)
time.sleep(2)
failed, calls = guests.read_lightly("other", 10, timeout=2)
verdict(failed > 0, f"{failed} of {calls} single reads failed")
