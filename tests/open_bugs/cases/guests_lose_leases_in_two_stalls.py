"""One of two servers stalls for a second. As it goes on, the other stalls for three. No guest is paused.

With --control the second stall comes two seconds later.
"""

import signal
import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, require, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent

p = Local()
p.servers(2)
direct = p.client(timeout=60)
direct.create_region("r", 64).write(0, b"x" * 4096)
Agent(p).start()
regions = []
for _ in range(4):  # Their renewals are spread over a second.
    regions.append(p.client(timeout=60).open_region("r"))
    time.sleep(0.25)
require(sum("agent" in host for host in p.hosts()) == 4, "the clients are not guests")
time.sleep(2)

p.signal("s0", signal.SIGSTOP)
time.sleep(1)
if CONTROL:
    p.signal("s0", signal.SIGCONT)
    time.sleep(2)
p.signal("s1", signal.SIGSTOP)
p.signal("s0", signal.SIGCONT)
time.sleep(3)
p.signal("s1", signal.SIGCONT)
time.sleep(3)
seen = [status_of(lambda: region.read(0, bytearray(4096))) for region in regions]
verdict("lease_expired" in seen, f"the guests' reads gave {seen}")
