"""A lingering task joins after its successor, under the same name. With --control it joins before."""

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(2)
p.run("region", "create", "r", "--size", "1MiB")
regions = []
for _ in range(2):
    client = p.client(name="task-0", timeout=10)
    client.take_over_name()
    regions.append(client.open_region("r"))
status = status_of(lambda: regions[CONTROL].write(0, bytes(4096)))
verdict(status == "fenced", f"the successor's write gave {status}")
