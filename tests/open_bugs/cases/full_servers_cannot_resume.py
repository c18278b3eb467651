"""Two full, overcommitted servers are killed while a page's first write is only on its backup, and return.

With --control that write ends before the kill.
"""

import time

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, sh, verdict, within
from tests.open_bugs.harness.daemons import Local

CAPACITY, PAGE = 8192, b"x" * 4096

p = Local(silence="2s")
p.servers(2, "--overcommit", memory="32MiB")
region = p.client(timeout=10).create_region("r", pages=2 * CAPACITY)
written = range(0, 2 * (CAPACITY - 2), 2)
region.write_many(written, PAGE * len(written))
on = {"s0": [], "s1": []}
for page in range(1, 2 * CAPACITY, 512):
    on[p.locate(page)["primary"]].append(page)
hasty = p.client(timeout=0.2).open_region("r")
hasty.write_many([on["s0"][0] - 1, on["s1"][0] - 1], PAGE * 2)  # Opens its links.
if not CONTROL:
    sh(
        "nft 'add table inet f; add chain inet f o { type filter hook output priority 0; };"
        " add rule inet f o tcp sport 7010 drop'"
    )
status_of(lambda: hasty.write_many(on["s0"][:1] + on["s1"][:2], PAGE * 3))
p.crash("s0", "s1")
sh("nft flush ruleset")
p.start_again("s0")
need("eviction", lambda: "s0" in p.evicted())
p.start_again("s1")
need("servers", lambda: p.log("d0").count("is joining") >= 4)
time.sleep(2)
served = within(12, lambda: p.status()["pages_unavailable"] == 0, 0.5)
verdict(not served, f"{p.status()['pages_unavailable']} pages are unavailable")
