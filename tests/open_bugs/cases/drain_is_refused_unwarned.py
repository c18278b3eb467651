"""Two zones of three servers are 40% full, and one server is to be drained. With --control, 30%."""

from tests.open_bugs.harness.checks import CONTROL, need, said, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
for n in range(6):
    p.server(n, memory="64MiB", zone="ab"[n % 2])
p.need_up(6)
p.run("region", "create", "r", "--size", "58MiB" if CONTROL else "77MiB")
need("sound pool", p.is_well)
is_warned = "reserve " in p.run("status")
done = p.attempt("drain", "s0")
verdict(done.returncode != 0 and not is_warned, f"status warns: {is_warned}; the drain gave {said(done)}")
