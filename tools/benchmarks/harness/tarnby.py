"""The shape of a slice of Tarnby's pool: a few servers, each of which meets what a real one does."""

import math
from dataclasses import dataclass

from harness.machine import PAGE_BYTES, Cores

# One of Tarnby's 64 servers.
LINK_MBIT = 25_000
ACCESSES_PER_S = 234_000
COPIES = 1.25e12 / PAGE_BYTES
FULLNESS = 0.96

# A drain onto the others takes one server away for good, and so does a kill.
SERVERS_LOST = 2
# Shares of all accesses. An agent that sleeps between accesses costs too much for 400 to carry them all, so
# the guests make a good part of the writes, and a direct client for each machine makes up the rest.
OBSERVER_SHARE = 0.1
GUESTS_SHARE = 0.07
DIRECT_SHARE = 1 - OBSERVER_SHARE - GUESTS_SHARE
READS = 0.8
GUESTS_READS = 0.2
DIRECT_READS = (READS * (1 - OBSERVER_SHARE) - GUESTS_READS * GUESTS_SHARE) / DIRECT_SHARE


@dataclass(frozen=True)
class Widths:
    """Numbers of cores."""

    server: int
    spares: int  # Of servers.
    control: int
    observer: int
    direct: int
    least_for_guests: int


ROOMY = Widths(server=2, spares=1, control=2, observer=2, direct=4, least_for_guests=8)
TIGHT = Widths(server=1, spares=0, control=1, observer=1, direct=3, least_for_guests=2)


@dataclass(frozen=True)
class Shape:
    """Each server has one shard. Its link and its accesses are the same fraction of a real server's."""

    servers: int
    link_mbit: int
    shard_pages: int
    machines: int
    guests: int  # Of each machine.

    @property
    def fraction(self) -> float:
        return self.link_mbit / LINK_MBIT

    @property
    def rate(self) -> float:
        """Accesses a second to the whole slice."""
        return self.servers * ACCESSES_PER_S * self.fraction

    @property
    def pages(self) -> int:
        return self.servers * self.shard_pages // 2

    @property
    def server_bytes(self) -> int:
        """So that those that are left at the end are as full as Tarnby's."""
        return math.ceil(2 * self.pages / (self.servers - SERVERS_LOST) / FULLNESS) * PAGE_BYTES

    def minutes_at_tarnby(self, copies_per_s: float) -> float:
        """To empty a real server, if copies fill the same share of its link."""
        return COPIES / (copies_per_s / self.fraction) / 60 if copies_per_s else math.nan

    def copies_per_s(self, minutes_at_tarnby: float) -> int:
        return round(COPIES * self.fraction / (minutes_at_tarnby * 60))


FULL = Shape(servers=6, link_mbit=2000, shard_pages=2_400_000, machines=400, guests=64)
# A drain takes away a 24th of its capacity, and not a sixth. The clients' cores limit its links' speed.
WIDE = Shape(servers=24, link_mbit=400, shard_pages=200_000, machines=80, guests=2)
SMALL = Shape(servers=5, link_mbit=200, shard_pages=30_000, machines=8, guests=8)


@dataclass(frozen=True)
class Seats:
    """Who runs where. `pool.clients` are the cores of the guests and their agents."""

    pool: Cores
    observer_agent: list[int]
    observer: list[int]
    direct: list[int]

    @property
    def apart(self) -> bool:
        return not set(self.pool.clients) & set(self.observer)


def seat(shape: Shape, cores: list[int], each: Widths = ROOMY) -> Seats:
    """Gives each server, a spare, the directories and each kind of client cores of their own, if it can."""
    widths = [each.server] * (shape.servers + each.spares) + [each.control, 1, each.observer, each.direct]
    if len(cores) < sum(widths) + each.least_for_guests:
        return Seats(Cores([cores], cores, cores), cores, cores, cores)
    *servers, control, agent, observer, direct = (
        cores[sum(widths[:i]):][:width] for i, width in enumerate(widths))
    return Seats(Cores(servers, control, cores[sum(widths):]), agent, observer, direct)
