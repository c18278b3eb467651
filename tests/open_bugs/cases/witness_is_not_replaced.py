"""s0 pauses, so s1 reads under the grants of s2, which is drained. s2 is restarted, and then s1 crashes.

s0 comes back, and s2 takes copies again. With --control s2 is not restarted.
"""

import os
import signal
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local

PAGES = 2048


def is_served():
    into = bytearray(len(content))
    try:
        client.renew()
        region.read_many(range(PAGES), into, timeout=0.5)
    except pagepool.Error:
        return False
    return into == content


p = Local()
p.servers(3)
p.run("drain", "s2", "--wait")
client = pagepool.Client(timeout=10)
content = os.urandom(PAGES * 4096)
region = client.create_region("r", PAGES)
region.write_many(range(PAGES), content)
p.signal("s0", signal.SIGSTOP)
need("eviction", lambda: "s0" in p.evicted())
need("reads from the survivor", is_served)
if not CONTROL:
    p.kill("s2", how=signal.SIGTERM)
    p.server(2)
time.sleep(5)
p.kill("s1")
need("second eviction", lambda: "s1" in p.evicted())
p.signal("s0", signal.SIGCONT)
p.run("drain", "s2", "--cancel")
verdict(not within(15, is_served), "15 s after the paused server came back, the pages were still unavailable")
