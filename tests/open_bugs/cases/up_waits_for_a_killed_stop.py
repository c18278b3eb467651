"""A local pool's servers are killed before one of them has parked, and `up` is run again.

With --control all have parked.
"""

import os
import signal

from tests.open_bugs.harness.checks import CONTROL, need, said, verdict
from tests.open_bugs.harness.pool import runs, small_pool

with small_pool(3) as p:
    p.fill_for_bench("b", "1MiB")
    p.run("stop", "--yes")
    pids = [p.pid(name) for name in ("s0", "s1", "s2")]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    need("end", lambda: not any(map(runs, pids)))
    if not CONTROL:
        next(p.config.parent.glob("*-s2.parked")).unlink()  # As if the kill had come earlier.
    up = p.attempt("up", "--dir", p.config.parent, "--timeout", "8s")
    verdict(up.returncode != 0 and p.status()["stop"] is not None, f"up gave {said(up)}")
