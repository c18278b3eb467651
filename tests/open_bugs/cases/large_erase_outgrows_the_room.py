"""One call erases 4 million keys from a small table with values of 32 bytes. --control inserts as much."""

import numpy
import pagepool

from tests.open_bugs.harness.calls import bytes_of
from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.daemons import Local

KEYS, ERASED = 100_000, 4_000_000
STATED_MIB = (9 * KEYS * 40 + 2 * ERASED * 8 >> 20) + 64  # By docs/reference/hash-tables.md.

p = Local()
p.servers(3, "--overcommit", memory="512MiB")
table = pagepool.HashTable.create("t", input="sample", writers=1, counts=False, value_size=32)
writer = table.writer(0)
writer.insert(numpy.arange(KEYS), numpy.ones((KEYS, 4), "u8"), position=1)
if CONTROL:
    writer.insert(numpy.arange(ERASED // 5) % KEYS, numpy.ones((ERASED // 5, 4), "u8"), position=2)
else:
    writer.erase(numpy.arange(ERASED) * 100, position=2)
writer.finish()
judge({"table_mib": bytes_of("t") >> 20}, at_most={"table_mib": STATED_MIB})
