"""A writer is taken over, and its table is sealed. Its first holder then flushes. --control does not seal."""

import pagepool

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.tasks import Task

FIRST = """
writer = pagepool.HashTable.create("t", input="3 keys", writers=1).writer(0)
writer.add([1, 2, 3], position=1)
print("ready")
wait()
print(status_of(writer.flush))
"""

Local().servers(2)
first = Task(FIRST).ready()
table = pagepool.HashTable.create("t", input="3 keys", writers=1)
writer = table.writer(0)
writer.add([1, 2, 3], position=writer.position + 1)
writer.finish()
if not CONTROL:
    table.seal()
status = first.ask()
verdict(status != "conflict", f"the first holder's flush gave {status}")
