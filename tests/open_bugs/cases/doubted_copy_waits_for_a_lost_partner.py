"""A server crashes as its partner's machine is lost. With --control an operator declares it current."""

import signal

from tests.open_bugs.harness.checks import CONTROL, judge, need, within
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(3)
p.fill_for_bench("b", "8MiB")
p.send(signal.SIGSTOP, "s0", "s1")
p.crash("s0")
p.kill("s1")
p.start_again("s0")
need("return", lambda: p.states() == {"s0": "up", "s1": "down", "s2": "up"})
if CONTROL:
    need("word", lambda: p.attempt("declare-current", "s0").returncode == 0)
within(8, lambda: p.status()["pages_unavailable"] == 0)
judge(p.status(), at_most={"pages_unavailable": 0})
