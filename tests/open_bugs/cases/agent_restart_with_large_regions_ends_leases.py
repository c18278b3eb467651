"""An agent of 16 threads is restarted while five regions of 40 TB are open. With --control it has one."""

import time

from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.large_regions import LargeRegions

p = LargeRegions("40TB", programs=16, threads=1 if CONTROL else 16)
time.sleep(2)
p.agent.restart()
judge({"leases_lost": p.leases_lost()}, at_most={"leases_lost": 0})
