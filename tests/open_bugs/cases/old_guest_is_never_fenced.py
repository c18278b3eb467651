"""etcd is restored from an old copy, and the old servers are killed. A guest's renew() should give `fenced`.

With --control there is no agent. With `off`, the servers are not started again.
"""

import sys
import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent

OLD = ("s0", "s1", "s2")
p = Local()
p.servers(3, memory="64MiB")
if not CONTROL:
    Agent(p).start()
p.copy_etcd()
client = p.client(timeout=2, directory_timeout=2)
client.create_region("r", 64).write(0, b"x" * 4096)

p.restore_etcd()
time.sleep(1.5)
p.kill(*OLD)
p.start_again("d0")
need("leader", lambda: p.log("d0").count("leading from") > 1)
time.sleep(3)
if "off" not in sys.argv:
    p.start_again(*OLD)
    p.need_up(3)
start = time.monotonic()
while (status := status_of(client.renew)) != "fenced" and time.monotonic() < start + 5:
    time.sleep(0.5)
verdict(status != "fenced", f"renew gives {status} after {time.monotonic() - start:.0f} s")
