"""`pagepool up` finds /dev/shm too small, and both servers are killed and started. --control has room."""

import time

from tests.open_bugs.harness.checks import CONTROL, judge, sh, within
from tests.open_bugs.harness.pool import small_pool

if not CONTROL:
    sh("mount -o remount,size=64m /dev/shm")
with small_pool(2) as p:
    p.fill_for_bench("b", "8MiB")
    sh(f"kill -KILL {p.pid('s0')} {p.pid('s1')}")
    time.sleep(1)
    for name in ("s0", "s1"):
        p.run("up", "--dir", p.config.parent, "--restart", name, "--timeout", "0s")
    time.sleep(1)
    within(5, p.is_well)
    judge(p.status(), at_most={"pages_unavailable": 0, "pages_lost": 0})
