"""The clients of hundreds of machines, all on one region."""

from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass

from harness import agents, load, peers, processes, tarnby
from harness.machine import Cores
from harness.pool import Pool
from harness.rack import Rack

REGION = "crowd"
MACHINES_EACH_AISLE = 25
HOT_PAGES = 4
HOT_ACCESSES = 0.03
CHECKED: load.Options = {"fill": True, "sole_writer": True, "patience": "30s", "slice": "1s"}


@dataclass
class Aisle(Pool):
    """The pool as some machines see it. They share a generator, since threads that sleep between accesses
    are dear. They have a network namespace, since a guest looks through all its sockets to find an agent."""

    inside: list[str]
    machines: range

    @property
    def agents(self) -> list[str]:
        return [f"m{number}" for number in self.machines]

    def command(self, *words: object) -> processes.Command:
        return [*self.inside, *super().command(*words)]


@dataclass
class Share:
    """The part of the region that one generator has to itself, and the agents that its clients use."""

    pool: Pool
    cores: Cores
    start: float
    end: float
    agents: Sequence[str] = ()
    inside: Sequence[str] = ()

    def load_command(self) -> processes.Command:
        return [*self.inside, peers.PROGRAM, "share", "--config", self.pool.folder / "pool.toml",
                "--region", REGION, "--from", self.start, "--to", self.end,
                *(f"--agent={name}" for name in self.agents)]

    def pids(self) -> list[int]:
        return self.pool.pids()


@dataclass
class Crowd:
    agents: list[int]
    guests: list[load.Load]
    direct: load.Load

    def guest_pids(self) -> list[int]:
        return [*self.agents, *(each.process.pid for each in self.guests)]


def make_aisle(rack: Rack, number: int, machines: range) -> Aisle:
    """Its agents and guests share their cores, so they do not poll."""
    name = f"aisle{number}"
    aisle = Aisle(rack.folder / name, rack.cores, [], rack.plug_in(name, f"10.214.2.{number + 1}"), machines)
    aisle.folder.mkdir()
    text = (rack.folder / "pool.toml").read_text()
    (aisle.folder / "pool.toml").write_text("require_agent = true\n" + text)
    agents.set_clients_polling(aisle, "0s")
    return aisle


def start_guests(stack: ExitStack, aisle: Aisle, shape: tarnby.Shape) -> load.Load:
    first, last = aisle.machines.start, aisle.machines.stop
    start, end = (tarnby.GUESTS_SHARE * (place / shape.machines) for place in (first, last))
    options: load.Options = {
        **CHECKED, "hosts": len(aisle.machines) * shape.guests, "threads": 1, "pin": False,
        "seed": last, "rate": shape.rate * (end - start), "reads": tarnby.GUESTS_READS}
    share = Share(aisle, aisle.cores, start, end, aisle.agents, aisle.inside)
    return stack.enter_context(load.launched(share, options))


def start_direct(stack: ExitStack, pool: Pool, shape: tarnby.Shape, seats: tarnby.Seats) -> load.Load:
    """Its keys are uniform, but for a few hot ones, which change every second."""
    options: load.Options = {
        **CHECKED, "hosts": shape.machines, "threads": len(seats.direct) if seats.apart else 1,
        "pin": seats.apart, "spin": seats.apart, "seed": 0, "rate": shape.rate * tarnby.DIRECT_SHARE,
        "reads": tarnby.DIRECT_READS, "distribution": "hotspot", "hot_accesses": HOT_ACCESSES,
        "hot_pages": HOT_PAGES / shape.pages}
    share = Share(pool, pool.cores, tarnby.GUESTS_SHARE, 1)
    return stack.enter_context(load.launched(share, options, seats.direct))


def gather(stack: ExitStack, rack: Rack, shape: tarnby.Shape, seats: tarnby.Seats) -> Crowd:
    """Returns once every generator has filled its share and is running."""
    direct = start_direct(stack, rack, shape, seats)
    aisles = [make_aisle(rack, number, range(first, min(first + MACHINES_EACH_AISLE, shape.machines)))
              for number, first in enumerate(range(0, shape.machines, MACHINES_EACH_AISLE))]
    started = [pid for aisle in aisles
               for pid in agents.start_agents(stack, aisle, aisle.agents, 1, ["--cache", "1MiB"])]
    guests = [start_guests(stack, aisle, shape) for aisle in aisles]
    for each in (*guests, direct):
        each.await_line("running")
    return Crowd(started, guests, direct)
