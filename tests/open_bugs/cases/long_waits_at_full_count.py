"""Three of ten lightly loaded servers can take in only a few packets. With --control none is starved."""

import time

from tests.open_bugs.harness.checks import CONTROL, judge, sh
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.load import Load

p = Site()
p.servers(10, "128MiB")
load = Load("--rate", 2000, "--hosts", 16, "--patience", "3s")
for n in () if CONTROL else (10, 11, 12):
    sh(f"tc qdisc add dev v{n} root tbf rate 50mbit burst 64k limit 30000 overhead 10000")
time.sleep(8)
print(p.evictions())
judge(load.end(), at_most={"p99_ms": 1000})
