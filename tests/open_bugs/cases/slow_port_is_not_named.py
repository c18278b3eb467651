"""One of five servers has a link at a hundredth of the speed that its load needs. With --control none has."""

from tests.open_bugs.harness.checks import CONTROL, sh, verdict, within
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.load import Load

p = Site()
p.servers(5, "32MiB")
if not CONTROL:
    sh("tc -n m10 qdisc add dev eth0 root tbf rate 20mbit burst 64k limit 64mb")
load = Load("--hosts", 4, "--depth", 8, "--reads", 1, "--timeout", "2s")
is_named = within(10, lambda: p.status()["sick_servers"] or p.evicted(), 0.5)
p99 = load.end()["p99_ms"]
verdict(p99 > 20 and not is_named, f"p99 is {p99:.0f} ms, and the server is named: {is_named}")
