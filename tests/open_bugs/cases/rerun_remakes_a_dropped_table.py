"""A job's last task drops the table, and is rerun. With --control it is rerun before its drop."""

import pagepool

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local


def task(number: int) -> pagepool.HashTable:
    table = pagepool.HashTable.create("t")
    with table.writer(number) as writer:
        if writer.position == 0:
            writer.add([7], position=1)
    return table


p = Local()
p.servers(2)
task(0)
last = task(1)
if not CONTROL:
    last.drop()
count = task(1).look_up([7])[0]
verdict(count != 2, f"the rerun counts {count} of 2")
