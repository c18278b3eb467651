"""One of two servers stalls, and a drained third is the other's witness. The directory and that one end.

With --control the witness stays.
"""

import signal
import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(3, memory="64MiB")
p.fill_for_bench("r", "8MiB")
p.run("drain", "s2", "--use-reserve", "--wait")
region = p.client(timeout=3).open_region("r")
p.signal("s0", signal.SIGSTOP)
need("eviction", lambda: "s0" in p.evicted())
time.sleep(2)
region.read(0, bytearray(4096))
p.kill("d0", *["s2"] * (not CONTROL))
time.sleep(1)
status = status_of(lambda: region.read(0, bytearray(4096)))
verdict(status != "ok", f"a read gave {status}")
