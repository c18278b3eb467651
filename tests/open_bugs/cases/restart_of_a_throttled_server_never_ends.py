"""A server is throttled as it comes back from a restart. With --control it keeps its CPU time."""

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local

PAGES = 100 << 18

p = Local()
p.servers(5, "--overcommit")
p.client(timeout=20).create_region("r", PAGES).write_many(range(0, PAGES, PAGES // 1024), bytes(4 << 20))
p.start("restart", "restart", "s0", "--force", "--wait")
need("restart", lambda: "s0 is restarting" in p.log("d0"), step=0.005)
if not CONTROL:
    p.throttle("s0")
has_ended = within(15, lambda: not p.runs("restart"))
verdict(not has_ended, f"the restart is {p.status()['restart']}")
