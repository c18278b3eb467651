"""Makes the fresh, filled pools of one benchmark, over loopback or on the rack."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace

from harness import load, machine, rack
from harness.machine import PAGE_BYTES
from harness.pool import REGION, Pool, filled_pool

LOOPBACK = "loopback"


@dataclass(frozen=True)
class Testbed:
    pages: int
    settings: Sequence[str]
    link: str = LOOPBACK

    def on_rack(self) -> "Testbed":
        return replace(self, link="5gbit") if self.link == LOOPBACK else self

    @contextmanager
    def pool(self, shards: int = 4) -> Iterator[Pool]:
        """For the rack, the script must have called rack.enter_namespaces()."""
        if self.link == LOOPBACK:
            with filled_pool(self.pages, self.settings, shards) as pool:
                yield pool
            return
        size = self.pages * PAGE_BYTES
        options = ["--shards", machine.shards(shards), "--memory", max(size, 2**28)]
        link = rack.Link(self.link, burst="80kb", queue="4mb")
        cores = machine.plan_cores(shards)
        with rack.empty_rack(cores, machine.SERVERS, options, self.settings, link) as pool:
            pool.call("region", "create", REGION, "--size", size)
            load.fill(pool)
            yield pool
