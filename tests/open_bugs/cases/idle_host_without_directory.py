"""A connected host reads every page with no directory, also if the servers were restarted in turn since it
last used the region.
"""

import os
import signal
import time

import pagepool

from tests.open_bugs.harness.checks import judge, need, require
from tests.open_bugs.harness.pool import bare_pool


SERVERS, PAGES = 6, 8192
with bare_pool("--directories", 1, "--servers", SERVERS, "--shards", 1, "--memory", "64MiB") as p:
    with pagepool.Client(p.config, timeout=2, max_in_flight=PAGES) as client:
        region, content = client.create_region("r", PAGES), os.urandom(4096 * PAGES)
        region.write_many(range(PAGES), content, timeout=30)
        for name in (f"s{i}" for i in range(SERVERS)):
            p.signal(name, signal.SIGTERM)
            need(
                "restart",
                lambda: p.attempt("up", "--dir", p.config.parent, "--restart", name).returncode == 0,
            )
            need("return", lambda: all(server["state"] == "up" for server in p.status()["servers"]))
        p.run("rebalance", "--wait")
        time.sleep(7)
        require(p.status()["moves_in_flight"] == 0, "pages are moving, so some may rightly wait")
        p.run("status", "--check")
        p.signal("d0", signal.SIGKILL)
        time.sleep(1)
        back, failed = bytearray(len(content)), 0
        try:
            region.read_many(range(PAGES), back)
            require(back == content, "WRONG DATA")
        except pagepool.Error as error:
            failed = PAGES - error.statuses.count("ok")
judge({"pages_unreadable": failed}, at_most={"pages_unreadable": 0})
