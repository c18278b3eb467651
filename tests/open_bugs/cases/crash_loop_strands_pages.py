"""Two full servers are killed. One is started and killed 36 times before both return. With --control, 20."""

import time

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(2)
p.run("region", "create", "r", "--size", p.SIZE)
p.fill()
p.crash("s0", "s1")
for count in range(20 if CONTROL else 36):
    p.start_again("s0")
    need("join", lambda: p.log("s0").count("has the id") == count + 2)
    time.sleep(0.7)
    p.crash("s0")
p.start_again("s0", "s1")
if healed := within(12, p.is_well, 0.5):
    p.check("after the return")
verdict(not healed, f"{p.status()['pages_unavailable']} pages are unavailable")
