"""The check is run after `keys switch`, before any daemon has the new files. --control: after `keys add`."""

import signal

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(2)
p.run("keys", "add", "--dir", p.config.parent)
if not CONTROL:
    p.send(signal.SIGHUP, "s0", "s1")
    p.restart("etcd0")
    p.restart("d0")
    need("sound pool", p.is_well)
    p.run("keys", "switch", "--dir", p.config.parent)
passes = within(3, p.is_well)
verdict(passes, f"with no file handed out, the check passes: {passes}")
