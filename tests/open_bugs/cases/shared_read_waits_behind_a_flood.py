"""Eight guests read a region in batches, and a ninth reads single pages of it with the default timeout.

With --control the ninth reads another region, on the same servers.
"""

import time

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.guests import Guests

FLOOD = """
import pagepool, random
region, pages = pagepool.Client(timeout=30).open_region("b"), bytearray(4096 * 4096)
while True:
    region.read_many(random.sample(range(region.pages), 4096), pages)
"""

p = Site()
p.servers(3, "32MiB")
p.fill_for_bench("other", "32MiB")
guests = Guests(p)
for _ in range(8):
    guests.start(FLOOD)
time.sleep(2)
failed, calls = guests.read_lightly("other" if CONTROL else "b", 8, timeout=0.1)
verdict(failed > calls / 10, f"{failed} of {calls} single reads failed")
