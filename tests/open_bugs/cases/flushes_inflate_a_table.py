"""A flush of 4 MB is tried 100 times while overcommitted servers are full. With --control, once."""

import time

import numpy
import pagepool

from tests.open_bugs.harness.calls import bytes_of, status_of
from tests.open_bugs.harness.checks import CONTROL, judge, require
from tests.open_bugs.harness.daemons import Local

KEYS = 500_000

p = Local()
p.servers(3, "--overcommit", memory="40MiB")
table = pagepool.HashTable.create("t")
writer = table.writer(0)
client = p.client(timeout=30)
status_of(lambda: client.create_region("filler", 20_000).write_bytes(0, b"x" * (20_000 * 4096)))
writer.add(numpy.arange(KEYS), position=1)
require("no_space" in [status_of(writer.flush) for _ in range(1 if CONTROL else 100)], "no flush was refused")
client.drop_region("filler")
time.sleep(2)
writer.flush()
table.seal()
require(table.scan()[1].tolist() == [1] * KEYS, "WRONG DATA in the table")
judge({"times_its_data": round(bytes_of("t") / (KEYS * 16), 1)}, at_most={"times_its_data": 9})
