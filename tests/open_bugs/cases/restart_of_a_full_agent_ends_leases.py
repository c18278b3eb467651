"""An agent with 2,000 idle clients on three cores is restarted. With --control it has 200."""

import os
import time

from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent
from tests.open_bugs.harness.tasks import Task

TASK = """
regions = [pagepool.Client(timeout=10).open_region("r") for _ in range(int(sys.argv[1]))]
print("ready")
wait()
print(sum(status_of(lambda: region.fetch_add(1, 0, 1)) == "lease_expired" for region in regions))
"""

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
p = Local()
p.servers(3)
p.run("region", "create", "r", "--size", "4MiB")
agent = Agent(p, prefix=["nice", "-n", "-10"]).start()  # As its unit has it.
tasks = [Task(TASK, 10 if CONTROL else 100).ready() for _ in range(20)]
time.sleep(2)
agent.restart()
time.sleep(4)
judge({"leases_lost": sum(int(task.ask()) for task in tasks)}, at_most={"leases_lost": 0})
