"""The only server of one of two zones keeps stalling. With --control its zone has a second one."""

from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.load import Load
from tests.open_bugs.harness.pool import server_of

p = Local()
for n, zone in enumerate("bbaaa" if CONTROL else "baaaa"):
    p.server(n, zone=zone)
p.need_up(5)
p.fill_for_bench("b", "8MiB")
load = Load("--rate", 500, "--patience", "5s")
p.throttle("s0", runs=0.03, rests=0.12)
is_emptied = within(10, lambda: not server_of(p, "s0")["copies"], 0.5)
p99 = load.end()["p99_ms"]
verdict(not is_emptied, f"it has {server_of(p, 's0')['copies']} copies, and p99 is {p99:.0f} ms")
