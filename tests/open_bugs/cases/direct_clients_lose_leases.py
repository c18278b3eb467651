"""All servers and the directory are killed, and started again at once. With --control the directory stays."""

import time

from tests.open_bugs.harness.calls import fill, survey
from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local

KILLED = ["s0", "s1", "s2"] + ["d0"] * (not CONTROL)

p = Local()
p.servers(3, memory="64MiB")
region = p.client(timeout=20).create_region("r", 64)
for _ in range(3):
    need("sound pool", p.is_well)
    fill(region, "data")
    time.sleep(1.5)
    p.crash(*KILLED)
    p.start_again(*KILLED)
    if "lease_expired" in (found := survey(region, 64)):
        break
verdict("lease_expired" in found, f"a client that was never paused or cut off reads {found}")
