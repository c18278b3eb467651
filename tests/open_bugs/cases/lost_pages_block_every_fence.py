"""One page is unavailable, and a client that joined later is fenced. With --control no page is."""

import signal

from tests.open_bugs.harness.checks import CONTROL, need, require, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.tasks import IDLE, Task

p = Local()
p.servers(4)
p.run("region", "create", "r", "--size", "4KiB")
if not CONTROL:
    p.send(signal.SIGSTOP, *(holders := p.holders(0)))
    p.kill(*holders)
    need("evictions", lambda: len(p.evicted()) == 2)
Task(IDLE, "task").ready().kill()
fence = p.start("fence", "fence", "task")
has_ended = within(8, lambda: fence.poll() is not None)
require(not fence.returncode, "the fence failed")
verdict(not has_ended, f"the fence of a client that wrote nothing has ended: {has_ended}")
