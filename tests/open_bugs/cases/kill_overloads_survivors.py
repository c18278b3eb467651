"""One of five servers is lost under a load that four can just carry. With --control it was lost before.

Slow links are what limits the servers here.
"""

import time

from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.load import Load

p = Site()
p.servers(5, "400MiB")
if CONTROL:
    p.kill("s0")
    p.need_repair()
p.limit_links("100mbit")
load = Load("--rate", 7500, "--hosts", 16, "--patience", "2s")
time.sleep(2)
p.kill("s0")
time.sleep(12)
judge(load.end(), at_most={"failed": 0, "longest_ms": 1000})
