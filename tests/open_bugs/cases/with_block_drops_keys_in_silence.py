"""A writer's `with` block is left by `sys.exit(0)`. With --control it ends plainly."""

import contextlib
import sys

import pagepool

from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(2)
table = pagepool.HashTable.create("t")
with contextlib.suppress(SystemExit), table.writer(0) as writer:
    writer.add(range(1000), position=1)
    if not CONTROL:
        sys.exit(0)
judge({"missing_keys": 1000 - len(table.scan()[0])}, at_most={"missing_keys": 0})
