"""One write waits for 3 s, since no server has room for its second copy. With --control one has."""

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import fetch


def refusals():
    lines = fetch("http://127.0.0.1:7009/metrics").splitlines()
    return sum(float(line.split()[-1]) for line in lines if "refusals_total" in line and line[0] != "#")


p = Local()
p.servers(3 if CONTROL else 2)
region = p.client(timeout=3).create_region("r", 1)
p.kill("s1")
need("eviction", p.evicted)
before = refusals()
status = status_of(lambda: region.write(0, bytes(4096)))
tries = refusals() - before
verdict(tries > 20, f"the write gave {status}, and was refused {tries:.0f} times")
