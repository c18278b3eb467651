"""A restart of three idle servers is ordered. A load then begins that needs all three. --control: no restart.

Slow links are what limits the servers here.
"""

import time

from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.load import Load

p = Site()
p.servers(3, "64MiB")
p.limit_links("100mbit")
time.sleep(3)  # The fill no longer counts as load.
if not CONTROL:
    p.run("restart", "--all")
load = Load("--rate", 7500, "--hosts", 16, "--reads", 1, "--patience", "2s")
time.sleep(10)
judge(load.end(), at_most={"failed": 0, "p99_ms": 200})
