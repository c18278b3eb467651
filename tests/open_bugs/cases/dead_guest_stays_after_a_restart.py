"""A proxied client is killed, and its agent is restarted within the lease. With --control it is not."""

import time

from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent
from tests.open_bugs.harness.tasks import IDLE, Task


def is_listed() -> bool:
    return any(host["name"] == "killed" for host in p.hosts())


p = Local(host_lease="2s")
p.servers(2)
agent = Agent(p).start()
neighbour = Task(IDLE, "neighbour").ready()
Task(IDLE, "killed").ready().kill()
time.sleep(0.3)
if not CONTROL:
    agent.restart()
has_gone = within(8, lambda: not is_listed())
verdict(not has_gone, f"within four leases, the killed client has left the list: {has_gone}")
