"""One of three full servers is lost under writes. The others are killed in the repair, and started again.

With --control they are killed after the repair.
"""

import signal

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local

p = Local(return_wait="30s")  # So that the writes come before the end of the repair, on any machine.
p.servers(3, memory="1536MiB")
p.fill_for_bench("b", "1536MiB")
need("sound pool", p.is_well)
p.signal("s0", signal.SIGSTOP)  # A machine that loses power closes no connection.
need("eviction", lambda: "s0" in p.evicted())
p.kill("s0")
p.fill_for_bench("b", "1536MiB")
if CONTROL:
    p.run("declare-dead", "s0")
    need("repair", p.is_well)
p.crash("s1", "s2")
p.start_again("s1", "s2")
need("joins", lambda: p.log("d0").count("is joining") >= 5)
need("servers", lambda: list(p.states().values()).count("up") == 2)
p.run("declare-dead", "s0")
verdict(not within(15, p.is_well, 0.5), f"{p.status()['pages_unavailable']} pages are unavailable")
