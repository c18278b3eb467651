"""A restart is ordered half a second after a load that filled the servers' ports. --control: 5 s after."""

import time

from tests.open_bugs.harness.checks import CONTROL, said, verdict
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.load import Load

p = Site()
p.servers(3, "8MiB")
p.limit_links("100mbit")
load = Load("--hosts", 16, "--depth", 16, "--reads", 1, "--timeout", "5s")
time.sleep(3)
load.end()
time.sleep(5 if CONTROL else 0.5)
done = p.attempt("restart", "s0")
verdict("too busy" in done.stderr, said(done))
