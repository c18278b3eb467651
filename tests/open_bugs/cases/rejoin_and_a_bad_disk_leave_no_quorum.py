"""One etcd member has given up its disk to rejoin, as another's disk is lost. --control: it has rejoined."""

import shutil
import signal
import time

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Site

p = Site(3)
p.need_members()
p.restart("etcd1", signal.SIGKILL)
need("rejoin", lambda: not (p.folder / "etcd/etcd1/voter").exists(), step=0.001)
if CONTROL:
    need("promotion", lambda: p.log("etcd1").count("starting etcd") > 1)
    p.need_members()
p.kill("etcd2")
shutil.rmtree(p.folder / "etcd/etcd2")
p.start_again("etcd2")
time.sleep(2)
is_led = within(10, lambda: any(p.health(i) for i in range(3)))
verdict(not is_led, f"within 12 s a directory leads: {is_led}")
