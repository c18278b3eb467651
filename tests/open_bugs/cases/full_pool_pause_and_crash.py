"""After a pause of one server and a crash of another, the pages are `unavailable` only until the first is
back.

Five servers are filled as far as the pool allows, and one is lost and repaired, so four are 96% full. s0 is
paused. s2 is killed and restarted. s0 wakes after 8 s. With --control s2 is not killed.
"""

import collections
import os
import signal
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local

MIB, PAGES = 128, 62900


def is_whole():
    status = p.status()
    return status.get("pages_short_of_copies") == 0 and not status["pages_unavailable"]


def read_all():
    try:
        into = bytearray(len(content))
        region.read_many(range(PAGES), into, timeout=3)
        return "ok" if into == content else "WRONG BYTES"
    except pagepool.Error as error:
        return dict(collections.Counter(error.statuses))


p = Local()
p.servers(5, f"{MIB}MiB")
content = os.urandom(PAGES * 4096)
region = pagepool.Client(p.config, timeout=60).create_region("r", PAGES)
region.write_many(range(PAGES), content)
p.kill("s4")
time.sleep(1)
p.run("declare-dead", "s4", "--yes")
need("repair", is_whole)
p.send(signal.SIGSTOP, "s0")
time.sleep(0.7)
if not CONTROL:
    p.kill("s2")
    time.sleep(1)
    p.server(2, memory=f"{MIB}MiB")
time.sleep(6.3)
p.send(signal.SIGCONT, "s0")
time.sleep(1)
healed = within(20, is_whole, 0.5)
print(p.attempt("status").stdout)
got = read_all()
if not healed:
    p.server(5, memory=f"{MIB}MiB")
    print("with one more server it heals:", within(10, is_whole, 0.5), read_all())
verdict(not healed, f"20 s after the paused server came back, reads give {got}")
