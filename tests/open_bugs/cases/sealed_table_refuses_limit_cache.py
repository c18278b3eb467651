"""A reader opens a sealed table, and at once limits its cache. With --control the table is not sealed."""

import numpy
import pagepool

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(3)
table = pagepool.HashTable.create("t")
with table.writer(0) as writer:
    writer.add(numpy.arange(1000), position=1)
if not CONTROL:
    table.seal()
reader = pagepool.HashTable.open("t")
status = status_of(lambda: reader.limit_cache(16 << 20))
verdict(status == "invalid", f"limit_cache gave {status}")
