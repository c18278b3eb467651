"""Eight servers in one zone, a third full, gain two in another. With --control those join the first zone."""

import time

from tests.open_bugs.harness.checks import CONTROL, said, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
for n in range(8):
    p.server(n, memory="32MiB", zone="a")
p.need_up(8)
p.fill_for_bench("b", "48MiB")
for n in (8, 9):
    p.server(n, memory="32MiB", zone="a" if CONTROL else "b")
p.need_up(10)
time.sleep(3)
done = p.attempt("region", "create", "small", "--size", 4096)
verdict(done.returncode != 0, f"a region of one page gave {said(done)}")
