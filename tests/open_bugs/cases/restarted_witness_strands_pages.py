"""s0 stalls, and s1 and s2 witness each other. s1 is lost as s2 restarts. With --control s2 runs on."""

import signal
import time

from tests.open_bugs.harness.checks import CONTROL, judge, need, within
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.tasks import IDLE, Task

p = Site()
for n, zone in enumerate("abb"):
    p.server(n, zone=zone)
p.need_up(3)
p.fill_for_bench("b", "4MiB")
need("sound pool", p.is_well)
Task(IDLE, "task").ready().kill()
p.signal("s0", signal.SIGSTOP)
need("eviction", p.evicted)
time.sleep(1)
restarted = [] if CONTROL else ["s2"]
p.crash(*restarted)
p.kill("s1")
time.sleep(1)
p.start_again(*restarted)
p.signal("s0", signal.SIGCONT)
need("return", lambda: p.states() == {"s0": "up", "s1": "down", "s2": "up"})
within(8, lambda: p.status()["pages_unavailable"] == 0)
judge(p.status(), at_most={"pages_unavailable": 0})
