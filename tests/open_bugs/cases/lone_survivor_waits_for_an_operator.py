"""A job is killed. One of two servers stalls, the other goes on alone and is lost, and the first returns.

With --control the job ends cleanly.
"""

import signal
import time

from tests.open_bugs.harness.checks import CONTROL, judge, need, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.load import Load

p = Local()
p.servers(2)
p.fill_for_bench("b", "8MiB")
job = Load("--rate", 50, "--reads", 1).process
time.sleep(1)
job.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
job.communicate()
need("end of the job", lambda: len(p.hosts()) == (0 if CONTROL else 1), 5)
p.signal("s0", signal.SIGSTOP)
need("eviction", p.evicted)
time.sleep(2)
p.kill("s1")
time.sleep(1)
p.signal("s0", signal.SIGCONT)
p.server(2)  # Room for second copies.
need("return", lambda: p.states() == {"s0": "up", "s1": "down", "s2": "up"})
within(10, lambda: p.status()["pages_unavailable"] == 0)
judge(p.status(), at_most={"pages_unavailable": 0})
