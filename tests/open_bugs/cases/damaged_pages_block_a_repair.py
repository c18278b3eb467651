"""A machine is lost while 40 pages are damaged on its partner. With --control, 8 are."""

import mmap
from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, judge, need, require, within
from tests.open_bugs.harness.daemons import Local

DAMAGED = range(0, 3 * (8 if CONTROL else 40), 3)


def text_of(page: int) -> bytes:
    return f"<page {page}>".encode()


p = Local()
p.servers(4, memory="128MiB")
p.run("rebalance", "--off")
region = p.client(timeout=30).create_region("r", 8192)
region.write_many(range(8192), b"".join(text_of(page).ljust(4096) for page in range(8192)))
need("whole pool", p.is_well)
lost, survivor = (p.locate(0)[role] for role in ("primary", "backup"))
with next(Path("/dev/shm").glob(f"pagepool-*-{survivor}/shard-0")).open("r+b") as file:
    memory = mmap.mmap(file.fileno(), 0)
for page in DAMAGED:
    at = memory.find(text_of(page), 2 << 20)  # Past the root, which has drafts.
    require(at >= 0, f"page {page} was not found")
    memory[at + 100] ^= 1
p.kill(lost)
p.start_again(lost)
need("eviction", lambda: lost in p.evicted())
within(12, lambda: p.status()["pages_short_of_copies"] <= len(DAMAGED), 0.5)
judge(p.status(), at_most={"pages_short_of_copies": len(DAMAGED)})
