"""A server is stopped for 9 ms in every 10. With --control, for 90 in every 100."""

import signal
import time

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.load import Load

PERIOD = 0.1 if CONTROL else 0.01

p = Local()
p.servers(4)
p.fill_for_bench("b", "8MiB")
load, end = Load("--rate", 2000), time.monotonic() + 12
while time.monotonic() < end:
    p.signal("s0", signal.SIGSTOP)
    time.sleep(0.9 * PERIOD)
    p.signal("s0", signal.SIGCONT)
    time.sleep(0.1 * PERIOD)
is_named = "s0 is sick" in p.log("d0") or "s0" in p.evicted()
verdict(not is_named, f"p99 is {load.end()['p99_ms']:.0f} ms, and the server is named: {is_named}")
