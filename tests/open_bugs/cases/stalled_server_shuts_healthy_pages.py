"""A server stalls while no directory leads. One proxied client waits for it, and another reads other pages.

With --control there is no agent.
"""

import random
import signal
import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent
from tests.open_bugs.harness.tasks import Task

NEIGHBOUR = """
import random, threading, time
region = pagepool.Client(timeout=60).open_region("r")
def write():
    while True:
        status_of(lambda: region.write(random.randrange(region.pages), bytes(4096)))
        time.sleep(0.02)
for _ in range(128): threading.Thread(target=write).start()
print("ready")
"""

p = Local()
p.servers(6)
if not CONTROL:
    Agent(p).start()
region = p.client().create_region("r", 65536)
healthy = [page for page in range(0, 65536, 512) if "s0" not in p.holders(page)]
neighbour = Task(NEIGHBOUR).ready()
time.sleep(1)
p.kill("d0")
time.sleep(0.5)
p.signal("s0", signal.SIGSTOP)
failed, end = 0, time.monotonic() + 8
while time.monotonic() < end:
    failed += status_of(lambda: region.read(random.choice(healthy), bytearray(4096))) != "ok"
    time.sleep(0.01)
judge({"failed": failed}, at_most={"failed": 5})
