"""Two of five directories are removed while off, and come back with their old file. --control: they stay off.

The other three are then restarted, so that one of the two must take over if it can.
"""

import shutil
import signal
import time

from tests.open_bugs.harness.checks import CONTROL, need, said, verdict, within
from tests.open_bugs.harness.daemons import Local

p = Local(5)
p.servers(2)
need("sound pool", p.is_well)
old_file = shutil.copy(p.config, p.folder / "old.toml")
p.kill("d3", "etcd3", "d4", "etcd4")
need("leader", p.is_led)
removal = ["directories", "remove", "--dir", p.config.parent, "d3", "d4"]
need("removal", lambda: p.attempt(*removal).returncode == 0)
for name in () if CONTROL else ("d3", "d4"):
    p.start(name, "directory", "--name", name, "--config", old_file)
time.sleep(2)
before = p.terms()
p.kill("d0", "d1", "d2", how=signal.SIGTERM)
within(3, lambda: p.terms() > before)
p.start_again("d0", "d1", "d2")
time.sleep(1)
done = p.attempt("status")
verdict(done.returncode == 3, f"status gave {said(done)}")
