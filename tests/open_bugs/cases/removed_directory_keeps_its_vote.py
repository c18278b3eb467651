"""One of four directories is removed while its member of etcd restarts. It then ends, as does another.

With --control the restart ends before the removal.
"""

import time

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Site

p = Site(4)
p.servers(3, "1MiB")
p.need_members()
p.kill("etcd3")
time.sleep(1)
p.start_again("etcd3")
need("rejoin", lambda: "rejoining as a learner" in p.log("etcd3"))
if CONTROL:
    p.need_members()
p.run("directories", "remove", "--dir", p.config.parent, "d3")
time.sleep(6)
p.kill("d3", "etcd3")
need("leader", p.is_led)
p.kill("d2", "etcd2")
led = within(15, p.is_led)
verdict(not led, f"with two of the three directories up, {'one' if led else 'none'} leads")
