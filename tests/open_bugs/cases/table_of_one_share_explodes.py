"""A table is made again, with one share of its keys. With --control, with as many from all shares."""

import numpy
import pagepool

from tests.open_bugs.harness.calls import bytes_of
from tests.open_bugs.harness.checks import CONTROL, judge, require
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(3, memory="2GiB")
keys = numpy.arange(16_000_000, dtype=numpy.uint64)
counts = pagepool.HashTable.create("counts", input="all", writers=1, value_size=4, expected_keys=len(keys))
with counts.writer(0) as writer:
    for start in range(0, len(keys), 500_000):
        writer.add(keys[start:start + 500_000], position=start + 500_000)
    writer.finish()
share, amounts = counts.scan(1, 32)
counts.drop()
if CONTROL:
    share = keys[:len(share)]
mine = pagepool.HashTable.create("counts", input="a share", writers=1, expected_keys=len(share))
with mine.writer(0) as writer:
    writer.add(share, amounts, position=1)
    writer.finish()
require((mine.look_up(share) == 1).all(), "WRONG DATA in the table")
judge({"times_its_data": round(bytes_of("counts") / (2 * share.nbytes), 1)}, at_most={"times_its_data": 9})
