"""One of two servers is killed, and a guest waits for the pages that it wrote last.

Another guest of that agent reads a region that is whole. With --control the first makes no call.
"""

import collections
import os
import random
import threading
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local

PAGES = 8192
p = Local()
p.servers(2)
p.start("agent", "agent")
time.sleep(1)
written = p.client(timeout=60).create_region("written", PAGES)
quiet = p.client().create_region("quiet", PAGES)
written.write_many(range(PAGES), bytes(4096 * PAGES))
quiet.write_many(range(PAGES), os.urandom(4096 * PAGES), timeout=10)
time.sleep(1)
for first in (0, 4096):
    written.write_many(range(first, first + 1024), bytes(4096 * 1024))
p.kill("s0")
time.sleep(4)
if not CONTROL:
    into = bytearray(4096 * PAGES)
    threading.Thread(target=written.read_many, args=(range(PAGES), into), daemon=True).start()
time.sleep(1)
got, end = collections.Counter(), time.monotonic() + 5
while time.monotonic() < end:
    try:
        quiet.read(random.randrange(PAGES), bytearray(4096))
        got["ok"] += 1
    except pagepool.Error as error:
        got[error.status] += 1
    time.sleep(0.002)
verdict(set(got) != {"ok"}, f"reads of the quiet region give {dict(got)}")
