"""A server crashes as its partner's machine is lost. With --control the pool is declared bare metal."""

import signal

from tests.open_bugs.harness.checks import CONTROL, judge, need, within
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(3)
if CONTROL:
    need("setting", lambda: p.attempt("settings", "--set", "bare_metal=true").returncode == 0)
p.fill_for_bench("b", "8MiB")
p.send(signal.SIGSTOP, "s0", "s1")
p.crash("s0")
p.kill("s1")
p.start_again("s0")
need("return", lambda: p.states() == {"s0": "up", "s1": "down", "s2": "up"})
within(8, lambda: p.status()["pages_unavailable"] == 0)
judge(p.status(), at_most={"pages_unavailable": 0})
