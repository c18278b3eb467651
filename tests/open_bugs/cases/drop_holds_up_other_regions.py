"""A drop waits for the lease of a sealed region's dead reader, and another job makes a region meanwhile.

With --control the reader ends cleanly.
"""

import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.tasks import Task

READER = """
with pagepool.Client(timeout=5) as client:
    client.open_region("r").read(0, bytearray(4096))
    print("ready")
    wait()
print("closed")
"""

p = Local()
p.servers(2)
p.run("region", "create", "r", "--size", "1MiB")
p.run("region", "seal", "r", "--yes")
other = p.client()
reader = Task(READER).ready()
if CONTROL:
    reader.ask()
reader.kill()
p.start("drop", "region", "drop", "r", "--yes")
time.sleep(0.5)
began = time.monotonic()
print(status_of(lambda: other.create_region("other", 1)))
judge({"seconds": round(time.monotonic() - began, 1)}, at_most={"seconds": 2})
