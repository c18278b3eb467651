"""A server that has always been punctual stalls once for 150 ms. With --control, for 30."""

import signal
import time

from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.load import Load

p = Local()
p.servers(3)
p.fill_for_bench("b", "8MiB")
load = Load("--rate", 500)
time.sleep(25)  # It is punctual after 20 s.
p.signal("s0", signal.SIGSTOP)
time.sleep(0.03 if CONTROL else 0.15)
p.signal("s0", signal.SIGCONT)
verdict(within(1, lambda: "s0" in p.evicted()), f"evicted: {p.evictions()}")
