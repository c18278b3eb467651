"""A standby hangs in a pool whose `link_timeout` is 15 s. With --control that has its default."""

import signal
import time

from tests.open_bugs.harness.checks import CONTROL, said, verdict
from tests.open_bugs.harness.daemons import Local

p = Local(3, link_timeout="1500ms" if CONTROL else "15s")
p.servers(2)
p.signal("d2" if p.status()["leader"] != "d2" else "d1", signal.SIGSTOP)
time.sleep(1.5)
done = p.attempt("status", "--config", p.config.parent / "operator.toml")  # That file has the default.
verdict(done.returncode == 3, f"status gave {said(done)}")
