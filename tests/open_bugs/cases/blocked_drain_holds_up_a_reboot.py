"""One of two servers gets SIGTERM, for which its unit waits without limit. --control has four servers."""

import signal

from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(4 if CONTROL else 2)
p.fill_for_bench("b", "8MiB")
p.signal("s0", signal.SIGTERM)
verdict(not within(8, lambda: not p.runs("s0")), p.log("s0").splitlines()[-1])
