"""A server stalls while another returns from a stall. With --control that return has ended."""

import signal

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Site

p = Site()
p.servers(3, "128MiB")
p.signal("s0", signal.SIGSTOP)
need("eviction", p.evicted)
p.fill_for_bench("b", "128MiB")
p.limit_links("100mbit")  # So that the return takes seconds, as in a large pool.
region = p.client(timeout=3).open_region("b")
p.signal("s0", signal.SIGCONT)
p.need_up(3)
if CONTROL:
    need("sound pool", p.is_well)
p.signal("s1", signal.SIGSTOP)
status = status_of(lambda: region.read_many(range(0, 32768, 256), bytearray(128 * 4096)))
verdict(status != "ok", f"reads with a timeout of 3 s gave {status}")
