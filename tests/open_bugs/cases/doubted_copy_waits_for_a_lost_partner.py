"""The leader and a server crash as its partner's machine is lost. With --control the leader stays."""

import signal

from tests.open_bugs.harness.checks import CONTROL, judge, need, within
from tests.open_bugs.harness.daemons import Local

CRASHED = ["s0"] if CONTROL else ["d0", "s0"]

p = Local()
p.servers(3)
p.fill_for_bench("b", "8MiB")
p.send(signal.SIGSTOP, *CRASHED, "s1")
p.crash(*CRASHED)
p.kill("s1")
p.start_again(*CRASHED)
need("return", lambda: p.states() == {"s0": "up", "s1": "down", "s2": "up"})
within(8, lambda: p.status()["pages_unavailable"] == 0)
judge(p.status(), at_most={"pages_unavailable": 0})
