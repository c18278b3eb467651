"""A region is dropped, and its bytes are sought in the memory files."""

import time
from pathlib import Path

from tests.open_bugs.harness.checks import verdict
from tests.open_bugs.harness.daemons import Local

MARK, PAGES, PAGE = b"SAMPLE-4711", 2048, 4096

p = Local()
p.servers(5, memory="64MiB")
client = p.client(timeout=60)
region = client.create_region("r", PAGES)
region.write_many(range(PAGES), MARK.ljust(PAGE) * PAGES)
client.drop_region("r")
time.sleep(10)
left = sum(file.read_bytes().count(MARK) for file in Path("/dev/shm").glob("pagepool-*/shard-*"))
verdict(left > 0, f"{left} of {2 * PAGES} copies are still in the memory files")
