"""After a pause of one server and a crash of another, the pages are `unavailable` only until the first is
back.

Of two servers, one is stopped, and the other is killed meanwhile. A third is then added, so there is room.
With --control the killed one is started again instead.
"""

import os
import signal

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local


PAGES = 2048


def is_served():
    try:
        into = bytearray(len(content))
        region.read_many(range(PAGES), into, timeout=0.5)
    except pagepool.Error:
        return False
    return into == content


p = Local()
p.servers(2)
content = os.urandom(PAGES * 4096)
region = pagepool.Client(timeout=5).create_region("r", PAGES)
region.write_many(range(PAGES), content)
p.signal("s0", signal.SIGSTOP)
need("eviction", lambda: p.evicted() == ["s0"])
p.kill("s1")
p.signal("s0", signal.SIGCONT)
p.server(1 if CONTROL else 2)
region = pagepool.Client(timeout=5).open_region("r")
verdict(not within(15, is_served), "15 s after the paused server came back, the pages were still unavailable")
