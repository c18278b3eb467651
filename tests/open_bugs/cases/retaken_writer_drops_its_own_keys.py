"""A task takes its writer anew for each chunk, and then finishes. With --control it flushes each chunk."""

import pagepool

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(3)
table = pagepool.HashTable.create("t", input="numbers", writers=1)
for start in range(0, 100, 10):
    writer = table.writer(0)
    writer.add(range(start, start + 10), position=start + 10)
    if CONTROL:
        writer.flush()
writer.finish()
keys = len(table.scan()[0])
verdict(keys != 100, f"the table is whole at position {table.writer(0).position}, with {keys} of 100 keys")
