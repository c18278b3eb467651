"""A server stalls as another is lost, and is declared dead without --yes 1.2 s later. With --control, 4 s."""

import signal
import time

from tests.open_bugs.harness.checks import CONTROL, judge, said, within
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(5, memory="32MiB")
p.fill_for_bench("b", "48MiB")
time.sleep(1)
p.send(signal.SIGSTOP, "s0", "s1")  # A machine that loses power closes no connection.
time.sleep(4 if CONTROL else 1.2)
print(said(p.attempt("declare-dead", "s0")))
p.kill("s1")
p.signal("s0", signal.SIGCONT)
time.sleep(4)
p.run("declare-dead", "s1", "--yes")
within(10, lambda: p.status()["pages_unavailable"] == 0)
judge(p.status(), at_most={"pages_lost": 0})
