"""A repair picks a full, overcommitted server that shares all its pages with the survivor.

With --control it picks another full one, which can hand pages to the survivor.
"""

import time

from tests.open_bugs.harness.calls import fill
from tests.open_bugs.harness.checks import CONTROL, judge, need, within
from tests.open_bugs.harness.daemons import Local


def add(n: int, memory: str) -> None:
    p.server(n, "--overcommit", memory=memory)
    p.need_up(len(p.processes) - 2)


def make(name: str, pages: int, written: int, *kept_out: str) -> None:
    """The slow drains only choose the layout."""
    if kept_out:
        p.run("drain", *kept_out, "--rate", "4KiB/s", "--use-reserve")
    fill(client.create_region(name, pages), "data", written)
    if kept_out:
        p.run("drain", *kept_out, "--cancel")


p = Local()
add(3, "4MiB")
add(4, "4MiB")
p.run("rebalance", "--off")
client = p.client()
make("b", 1024 if CONTROL else 1280, 1024)
add(0, "64MiB")
add(2, "4MiB")
add(1, "64MiB")
make("a", 1280 if CONTROL else 1024, 1024, "s1", "s3", "s4")
make("r", 256, 256, "s2", "s3", "s4")
time.sleep(1)
p.kill("s1")
need("eviction", p.evicted)
within(8, lambda: p.status()["pages_short_of_copies"] == 0, 0.5)
judge(p.status(), at_most={"pages_short_of_copies": 0})
