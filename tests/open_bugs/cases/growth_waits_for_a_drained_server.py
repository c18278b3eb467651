"""A drained server is switched off, and a region grows. With --control it stays on."""

import signal
import time

from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(4)
region = p.client().create_region("r", 64)
p.run("drain", "s3", "--wait")
if not CONTROL:
    p.signal("s3", signal.SIGSTOP)
began = time.monotonic()
p.run("region", "grow", "r", "--size", "1MiB")
judge({"seconds": round(time.monotonic() - began, 1)}, at_most={"seconds": 1})
