"""One task flushes, the table expires, and another task is rerun. With --control it does not expire."""

import pagepool

from tests.open_bugs.harness.checks import CONTROL, judge, need
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(2)
for task in range(2):
    with pagepool.HashTable.create("t").writer(task) as writer:
        writer.add([task], position=1)
    if task == 0 and not CONTROL:
        p.run("region", "expire", "t", "1s")
        need("expiry", lambda: not p.client().list_regions())
judge({"missing_keys": 2 - len(pagepool.HashTable.open("t").scan()[0])}, at_most={"missing_keys": 0})
