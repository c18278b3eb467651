"""After a stop, all servers are rebooted together, and the power is then cut. --control has only the cut."""

import time

from tests.open_bugs.harness.checks import CONTROL, judge, within
from tests.open_bugs.harness.daemons import Local

NAMES = ("s0", "s1", "s2")

p = Local()
p.servers(3, "--park-dir", p.folder)
p.fill_for_bench("b", "8MiB")
p.run("stop")
if not CONTROL:
    p.kill(*NAMES)
    p.start_again(*NAMES)
    within(5, lambda: not any(p.folder.glob("*.parked")))
p.kill(*NAMES)
p.start_again(*NAMES)
time.sleep(1)
within(5, p.is_well)
status = p.status()
judge({"pages_gone": status["pages_unavailable"] + status["pages_lost"]}, at_most={"pages_gone": 0})
