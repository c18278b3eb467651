"""The directory is down for 15 s, and tables have a timeout of 120 s. With --control it stays up."""

import time
from concurrent.futures import ThreadPoolExecutor

import pagepool

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(3)
pagepool.HashTable.create("kept")
calls = {
    "create": lambda: pagepool.HashTable.create("new", timeout=120),
    "open": lambda: pagepool.HashTable.open("kept", timeout=120),
    "drop": pagepool.HashTable.create("old", timeout=120).drop,
}
if not CONTROL:
    p.crash("d0")
with ThreadPoolExecutor(len(calls)) as threads:
    statuses = threads.map(status_of, calls.values())
    if not CONTROL:
        time.sleep(15)
        p.start_again("d0")
    seen = dict(zip(calls, statuses))
verdict(set(seen.values()) != {"ok"}, f"the calls gave {seen}")
