"""In a pool of two, the new server is lost just as a `replace` under writes ends. --control: 0.5 s later.

About one try in five shows it.
"""

import time

from tests.open_bugs.harness.calls import fill, status_of, survey
from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local

PAGES = 512

p = Local()
p.servers(2)
p.run("rebalance", "--off")
client = p.client(timeout=0.3)
for n in range(32):  # So that the next region is one range.
    client.create_region(f"other{n}", 1024)
region = client.create_region("r", PAGES)
for n in range(32):
    client.drop_region(f"other{n}")
fill(region, "data")
log, end, n = open(p.config.parent / "d0.log"), time.monotonic() + 25, 1
while time.monotonic() < end:
    n += 1
    old, new = p.locate(0)["primary"], f"s{n}"
    p.server(n, memory="16MiB")
    need("new server", lambda: p.states().get(new) == "up")
    log.read()
    p.start("replace", "replace", old, new)
    page = 0
    while f"{old} is empty" not in log.read():
        status_of(lambda: region.write((page + 1) % PAGES, b"data".ljust(4096)))
        page += 1
    time.sleep(0.5 * CONTROL)
    p.kill(new)
    if not within(5, lambda: survey(region) == {"data": PAGES}):
        verdict(True, f"5 s after crash {n - 1}, the pages read as {survey(region)}")
    p.run("drain", old, "--cancel")
    p.need_repair()
    p.run("declare-dead", new, "--yes")
verdict(False, f"every page could be read after each of {n - 1} crashes")
