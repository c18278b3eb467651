"""The directory stops while a throttled server hands over its primaries. --control: while it is drained."""

import signal
import time

from tests.open_bugs.harness.calls import frozen
from tests.open_bugs.harness.checks import CONTROL, judge, need
from tests.open_bugs.harness.daemons import Local

EXTENT, PAGES = 4096, 4 * 16 * 4096
STATED = 2048 + 32  # Each further move may freeze one page.

p = Local()
p.servers(4, memory="768MiB")
p.run("rebalance", "--off")
p.fill_for_bench("r", "1GiB")
region = p.client().open_region("r")
own = [page for first in range(0, PAGES, EXTENT) if p.locate(first)["primary"] == "s0"
       for page in range(first, first + EXTENT)]
if CONTROL:
    p.run("drain", "s0", "--use-reserve")
else:
    p.throttle("s0")
    need("throttling", lambda: "s0 is throttled" in p.log("d0"), 15, 0.002)
time.sleep(0.03)
p.signal("d0", signal.SIGSTOP)
if not CONTROL:
    p.kill("quota", how=signal.SIGTERM)
time.sleep(1)
judge({"frozen_pages": len(frozen(region, own))}, at_most={"frozen_pages": STATED})
