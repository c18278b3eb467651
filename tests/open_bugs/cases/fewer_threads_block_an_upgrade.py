"""An agent with four threads is restarted with one. With --control it keeps all four."""

import signal
import time

from tests.open_bugs.harness.checks import CONTROL, judge, need, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent
from tests.open_bugs.harness.tasks import IDLE, Task


def agents() -> set[str]:
    return {host["name"] for host in p.hosts() if ":agent:" in host["name"]}


p = Local()
p.servers(2)
agent = Agent(p, "--threads", 4).start()
task = Task(IDLE, "task").ready()
need("agent's threads", lambda: len(agents()) == 4)
time.sleep(0.5)  # It saves its state.
agent.stop(signal.SIGTERM)
threads = 4 if CONTROL else 1
Agent(p, "--threads", threads).start()
within(3, lambda: len(agents()) == threads)
judge({"ids": len(agents())}, at_most={"ids": threads})
