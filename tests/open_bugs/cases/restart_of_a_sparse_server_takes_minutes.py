"""A server is restarted in an idle pool with an unwritten region of 10 TB. With --control it has 100 GB."""

from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(4, "--overcommit")
p.run("region", "create", "r", "--size", "100GB" if CONTROL else "10TB")
p.start("restart", "restart", "s1", "--force", "--wait")
has_ended = within(8, lambda: not p.runs("restart"))
verdict(not has_ended, f"within 8 s the restart has ended: {has_ended}")
