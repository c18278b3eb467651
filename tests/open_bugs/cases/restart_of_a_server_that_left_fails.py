"""A server is drained and switched off while its restart is queued. With --control it stays on."""

import signal

from tests.open_bugs.harness.checks import CONTROL, said, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(5)
p.fill_for_bench("b", "64MiB")
p.run("drain", "s4", "--rate", "10MB/s")
p.run("restart", "--all", "--force")
p.run("drain", "s4", "--wait")
if not CONTROL:
    p.signal("s4", signal.SIGTERM)
done = p.attempt("restart", "--all", "--wait", "--force")
verdict(done.returncode != 0, said(done))
