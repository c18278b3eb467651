"""A name that nobody has had is taken over at once, even while another job's pages are unavailable.

Both holders of a page are killed, and the directory restarts. With --control it does not.
"""

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(5)
p.run("region", "create", "r", "--size", "4KiB")
place = p.locate(0)
holders = (place["primary"], place["backup"])
p.kill(*holders)
need("evictions", lambda: set(holders) <= set(p.evicted()))
if not CONTROL:
    p.kill("d0")
    p.start("d0", "directory", "--name", "d0")
    need("leader", lambda: p.attempt("status").stdout)
try:
    pagepool.Client(p.config, name="new", directory_timeout=10).take_over_name()
except pagepool.Error as error:
    verdict(True, f"take_over_name gives {error.status}")
verdict(False, "the name was taken over")
