"""One of two zones stalls and is failed over. The other is lost, and the first goes on. Nothing is written.

With --control the first zone does not stall.
"""

import signal
import time

from tests.open_bugs.harness.checks import CONTROL, judge, need, within
from tests.open_bugs.harness.daemons import Local

p = Local(return_wait="1s")
for n in range(4):
    p.server(n, zone="ab"[n // 2])
p.need_up(4)
p.fill_for_bench("b", "32MiB")
if not CONTROL:
    p.send(signal.SIGSTOP, "s0", "s1")
    need("failover", lambda: {"s0", "s1"} <= set(p.evicted()))
    time.sleep(3)
p.send(signal.SIGSTOP, "s2", "s3")
p.kill("s2", "s3")
p.send(signal.SIGCONT, "s0", "s1")
need("return", lambda: p.states()["s0"] == p.states()["s1"] == "up")
for name in ("s2", "s3"):
    need("declaration", lambda: p.attempt("declare-dead", name, "--yes").returncode == 0)
within(10, lambda: p.status()["pages_unavailable"] == 0)
judge(p.status(), at_most={"pages_lost": 0})
