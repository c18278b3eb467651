"""After a stop, the first server that is back is cut off from the leader. With --control, from a standby."""

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Site

p = Site(3)
for n in range(4):
    p.server(n, "--park-dir", p.folder)
p.need_up(4)
p.fill_for_bench("b", "8MiB")
p.run("stop")
p.kill("s0", "s1", "s2", "s3")
p.start_again("s0")
need("return", lambda: "s0" in p.status()["stop"].get("unparked", ()))
leader = next(n for n in range(3) if "leading from" in p.log(f"d{n}"))
p.cut([2 + (leader + CONTROL) % 3], [10])
p.start_again("s1", "s2", "s3")
verdict(not within(15, lambda: p.status()["stop"] is None), f"the stop is {p.status()['stop']}")
