"""A client's cache of 256 MiB keeps 4 MiB of a sealed region.

The program reads every 128th page, twice. With --control it reads every 129th.
"""

import os
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.pool import bare_pool, metric


STRIDE = 129 if CONTROL else 128
PAGES = range(0, 1024 * STRIDE, STRIDE)
with bare_pool(
    "--directories", 1, "--servers", 3, "--shards", 1, "--memory", "1GiB", "--set", "busy_poll=0s"
) as p:
    with pagepool.Client(p.config, timeout=5) as client:
        region = client.create_region("r", PAGES.stop)
        region.write_many(PAGES, os.urandom(4096 * len(PAGES)))
        region.seal()
        word = bytearray(8)
        for _ in range(2):
            time.sleep(0.5)
            before, start = metric(p, "server", "pagepool_shard_reads_total"), time.monotonic()
            for page in PAGES:
                region.read_range(page, 0, word)
            took = time.monotonic() - start
            fetched = int(metric(p, "server", "pagepool_shard_reads_total") - before)
verdict(
    fetched > len(PAGES) / 10,
    f"the second pass fetched {fetched} of {len(PAGES)} pages again, in {took * 1000:.0f} ms",
)
