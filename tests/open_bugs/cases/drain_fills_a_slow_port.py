"""A server is drained under a light load from many clients, behind ports that take few packets.

With --control none is drained.
"""

import time

from tests.open_bugs.harness.checks import CONTROL, judge, sh
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.load import Load

p = Site()
p.servers(6, "64MiB")
load = Load("--rate", 500, "--hosts", 200)
time.sleep(2)
for n in range(10, 16):
    sh(f"tc qdisc add dev v{n} root tbf rate 300mbit burst 256k latency 100ms overhead 10000")
if not CONTROL:
    p.run("drain", "s0")
time.sleep(4)
judge(load.end(), at_most={"p99_ms": 100})
