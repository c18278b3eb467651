"""Two servers, and one is killed just after a batch of writes was acknowledged. Every page can still be
read.

--control waits half a second between the last acknowledgement and the kill.
"""

import collections
import os
import signal
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local


PAGES = 2048
p = Local()
p.servers(2)
client = pagepool.Client(timeout=5)
region = client.create_region("r", PAGES)
region.write_many(range(PAGES), os.urandom(4096 * PAGES))
time.sleep(0.5)
for _ in range(5):
    region.fetch_add_many(range(PAGES), 0, 1)  # All acknowledged. No write is under way from here on.
if CONTROL:
    time.sleep(0.5)
p.signal("s0", signal.SIGKILL)
need("eviction", lambda: p.evicted() == ["s0"])
time.sleep(10)

failed = collections.Counter()
try:
    region.read_many(range(PAGES), bytearray(4096 * PAGES), timeout=3)
except pagepool.Error as error:
    failed.update(status for status in error.statuses if status != "ok")
status = p.status()
print(f"status: {status['pages_unavailable']} pages unavailable, {status['pages_lost']} lost")
try:
    client.checkpoint("r", p.folder / "saved", timeout=3)
    print("the checkpoint was saved")
except pagepool.Error as error:
    print(f"the checkpoint failed: {error}")
if failed:
    verdict(
        True,
        f"10 s after the crash, reads of {sum(failed.values())} of {PAGES} pages still fail: {dict(failed)}",
    )
print("ok: every page was read from the server that is left")
