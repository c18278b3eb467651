"""A table gets 500,000 consecutive keys with values of 32 bytes. With --control, `neighbour_bits` is 0."""

import numpy
import pagepool

from tests.open_bugs.harness.calls import bytes_of
from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.daemons import Local

KEYS, STEP = 500_000, 10_000

p = Local()
p.servers(3, memory="1GiB")
table = pagepool.HashTable.create("t", value_size=32, counts=False, neighbour_bits=0 if CONTROL else 4)
with table.writer(0) as writer:
    for start in range(0, KEYS, STEP):
        writer.insert(numpy.arange(start, start + STEP), numpy.ones((STEP, 4)), position=start + STEP)
table.seal()
judge({"times_its_data": round(bytes_of("t") / (KEYS * 40), 1)}, at_most={"times_its_data": 9})
