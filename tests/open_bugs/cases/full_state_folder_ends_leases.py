"""An agent whose folder is full is killed twice, and dials its servers again between. --control has room."""

import signal
import time

from tests.open_bugs.harness.checks import CONTROL, need, sh, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent
from tests.open_bugs.harness.tasks import Task

TASK = """
region = pagepool.Client(timeout=1).create_region("r", 4096)
print("ready")
while wait():
    print(*survey(region, 1024))
"""

p = Local()
p.servers(3)
state = p.folder / "state"
sh(f"mkdir {state} && mount -t tmpfs -o size=1m state {state}")
agent = Agent(p, "--state-dir", state).start()
task = Task(TASK).ready()
time.sleep(1)
if not CONTROL:
    sh(f"cat /dev/zero > {state}/other || true")
agent.restart(signal.SIGKILL)
time.sleep(20)
p.run("restart", "--all", "--wait", "--force")
time.sleep(3)
need("healthy client", lambda: task.ask() == "zeros", 5)
agent.restart(signal.SIGKILL)
time.sleep(1)
found = task.ask()
verdict(found != "zeros", f"after the agent's second restart, reads give {found}")
