"""Two servers, and the link between them fails for good. Both reach the directory and the client. One is
evicted, and the other has every page. "With one copy left and no server for a second, reads go on."
--control leaves the link alone.
"""

import os
import time

import pagepool

from tests.open_bugs.harness import daemons
from tests.open_bugs.harness.checks import CONTROL, sh, verdict

PAGES = 2048
p = daemons.Site(1)
p.server(0)
p.server(1)
p.need_up(2)
client = pagepool.Client(timeout=10)
region = client.create_region("r", PAGES)
region.write_many(range(PAGES), os.urandom(4096 * PAGES))
time.sleep(3)
if not CONTROL:
    sh(
        " ".join(p.machine(10))
        + " nft 'add table ip t; add chain ip t i { type filter hook input priority 0; };"
        " add chain ip t o { type filter hook output priority 0; };"
        " add rule ip t i ip saddr 10.9.0.11 drop; add rule ip t o ip daddr 10.9.0.11 drop'"
    )
began, line = time.monotonic(), []
while time.monotonic() < began + 45:
    try:
        region.read_range_many(range(0, PAGES, 32), 0, bytearray(8 * 64), timeout=0.5)
        bad = 0
    except pagepool.Error as error:
        bad = sum(s != "ok" for s in error.statuses)
    line.append(bad)
    time.sleep(max(0, began + len(line) - time.monotonic()))
print("failed reads of 64, each second:", *line)
print(*p.log("d0").splitlines()[-4:], sep="\n")
verdict(all(line[-20:]), f"reads failed in {sum(map(bool, line))} of {len(line)} seconds")
