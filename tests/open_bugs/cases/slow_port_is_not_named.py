"""One of three servers runs for 2 ms in every 20. With --control the pool has five."""

from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(5 if CONTROL else 3)
p.fill_for_bench("b", "8MiB")
p.throttle("s0", runs=0.002, rests=0.018)
is_named = within(8, lambda: any(s["sickness"] or s["throttled"] for s in p.status()["servers"]), 0.5)
verdict(not is_named, f"the server is named: {is_named}")
