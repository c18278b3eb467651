"""A write waits for a page that is moving while no directory answers. With --control the directory runs."""

import re
import signal
import threading
import time

from tests.open_bugs.harness.calls import frozen, status_of
from tests.open_bugs.harness.checks import CONTROL, judge, need
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import fetch, server_of


def refusals() -> int:
    pages = "".join(fetch(f"http://127.0.0.1:{7009 + 10 * n}/metrics") for n in range(4))
    return sum(map(int, re.findall(r"pagepool_shard_refusals_total\S+ (\d+)", pages)))


p = Local()
p.servers(4)
p.fill_for_bench("r", "128MiB")
region = p.client().open_region("r")
p.run("drain", "s0")
need("move", lambda: server_of(p, "s0")["pages_sent"], step=0)
if not CONTROL:
    p.signal("d0", signal.SIGSTOP)
time.sleep(1)
page, *_ = frozen(region, range(0, region.pages, 4)) or [0]
threading.Thread(target=status_of, args=[lambda: region.fetch_add(page, 0, 1, timeout=20)]).start()
time.sleep(4)
before = refusals()
time.sleep(4)
judge({"tries_in_4_s": refusals() - before}, at_most={"tries_in_4_s": 5})  # A standing refusal allows four.
