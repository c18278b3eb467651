"""Replaces, stalls, drains and kills servers of a slice of Tarnby's pool, under its 25,600 clients."""

import argparse
import os
import shlex
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass, fields, replace
from typing import Optional

from harness import agents, crowd, load, machine, processes, program, rack, tarnby, verdicts
from harness.machine import PAGE_BYTES
from harness.pool import REGION, Pool
from harness.program import Figures

OBSERVER = "observer"
OBSERVER_PAGES = 0.04
CONTROL_S = 12
# Bare TCP sends as fast as a drain that would take this long at Tarnby.
CONTROL_MINUTES = 10
STALL_S = 2
MOST_STOLEN = 0.005


@dataclass
class Slice:
    shape: tarnby.Shape
    seats: tarnby.Seats
    pool: Pool
    crowd: crowd.Crowd
    drain_options: list[str]

    @contextmanager
    def observing(self, server: str) -> Iterator[load.Load]:
        """One machine has cores of its own, as every real one does, so its waits are the pool's doing."""
        options = {"hosts": self.shape.guests, "threads": 1, "rate": self.shape.rate * tarnby.OBSERVER_SHARE,
                   "watch": server, "spin": self.seats.apart, "pin": self.seats.apart, "slice": "100ms",
                   "filled": True, "sole_writer": True}
        with agents.on_machine(OBSERVER), load.launched(self.pool, options, self.seats.observer) as observer:
            observer.await_line("running")
            time.sleep(1 + verdicts.BEFORE_S)
            yield observer

    def observe(self, server: str, event: Callable[[], Optional[Figures]]) -> Figures:
        """The event's own figures, and the waits of accesses to that server's pages meanwhile."""
        with self.observing(server) as observer:
            start = time.monotonic()
            found = event() or {}
            end = time.monotonic()
            print(start, end, file=open(os.environ['TURNS'] + '/spans', 'a'), flush=True)
            time.sleep(verdicts.AFTER_S)
            return {**verdicts.waits(observer.stop(), start, end), **found}

    def observe_copies(self, server: str, event: Callable[[], Optional[Figures]]) -> Figures:
        before = self.pages_sent()
        figures = self.observe(server, event)
        copies = (self.pages_sent() - before).total()
        return {"copies": copies, "copies_per_s": copies / figures["s"], **figures}

    def pages_sent(self) -> Counter[str]:
        return Counter({each["name"]: each["pages_sent"] for each in self.pool.status()["servers"]})

    def empty(self, server: str, *command: str) -> Figures:
        """Runs a drain's command, and asks every second what bounds it."""

        def drain() -> Figures:
            limits: Counter[str] = Counter()
            with ThreadPoolExecutor(1) as caller:
                call = caller.submit(self.pool.call, *command, "--wait", *self.drain_options)
                while not wait([call], timeout=1).done:
                    limits[str((self.pool.server(server)["drain"] or {}).get("limit"))] += 1
                call.result()
            return {"bound_by": max(limits, key=limits.__getitem__, default=None), "limits": dict(limits)}

        figures = self.observe_copies(server, drain)
        return {"tarnby_minutes": self.shape.minutes_at_tarnby(figures["copies_per_s"]), **figures}


def control(bed: Slice) -> Figures:
    return bed.observe("s0", lambda: time.sleep(CONTROL_S))


def bare_tcp(bed: Slice) -> Figures:
    rate, cores = bed.shape.copies_per_s(CONTROL_MINUTES), bed.pool.cores.of_server(bed.shape.servers)
    figures = bed.observe("s0", lambda: rack.send_bare_tcp(bed.pool, rate * CONTROL_S, rate, cores))
    return {"copies_per_s": rate * CONTROL_S / figures["s"], **figures}


def replacement(bed: Slice) -> Figures:
    bed.pool.add_server()
    return bed.empty("s0", "replace", "s0", f"s{bed.shape.servers}")


def stall(bed: Slice) -> Figures:
    def pause() -> Figures:
        bed.pool.signal("s1", signal.SIGSTOP)
        time.sleep(STALL_S)
        woken = bed.pool.signal("s1", signal.SIGCONT)
        return {"whole_s": bed.pool.await_repair() - woken}

    figures = bed.observe_copies("s1", pause)
    # Gives it its primaries back.
    bed.pool.call("rebalance", "--now", "--wait")
    return figures


def onto_others(bed: Slice) -> Figures:
    return bed.empty("s2", "drain", "s2")


def kill(bed: Slice) -> Figures:
    def crash() -> None:
        evictions = bed.pool.status()["evictions"]
        bed.pool.signal("s3", signal.SIGKILL)
        bed.pool.await_repair(evictions)

    return bed.observe_copies("s3", crash)


# In the order in which they run on the one pool, each with the evictions that it should cause.
PARTS: dict[str, tuple[Callable[[Slice], Figures], int]] = {
    "control": (control, 0),
    "bare": (bare_tcp, 0),
    "replace": (replacement, 0),
    "stall": (stall, 1),
    "others": (onto_others, 0),
    "kill": (kill, 1),
}


@contextmanager
def running_slice(shape: tarnby.Shape, arguments: argparse.Namespace) -> Iterator[Slice]:
    seats = tarnby.seat(shape, machine.ALLOWED)
    os.sched_setaffinity(0, seats.pool.control)
    link = rack.Link(f"{shape.link_mbit}mbit", burst="80kb", queue="4mb", leased=not arguments.confirmed)
    options = ["--shards", 1, "--memory", shape.server_bytes]
    with rack.empty_rack(seats.pool, shape.servers, options, arguments.set, link) as pool, \
            ExitStack() as stack:
        observed = int(shape.pages * OBSERVER_PAGES)
        for name, pages in ((REGION, observed), (crowd.REGION, shape.pages - observed)):
            pool.call("region", "create", name, "--size", pages * PAGE_BYTES)
        load.fill(pool)
        alone = replace(pool, cores=replace(pool.cores, clients=seats.observer_agent))
        agents.start_agents(stack, alone, [OBSERVER], 1)
        gathered = crowd.gather(stack, pool, shape, seats)
        yield Slice(shape, seats, pool, gathered, shlex.split(arguments.drain))


def run_parts(bed: Slice, names: list[str]) -> Figures:
    figures: Figures = {}
    for name in names:
        evictions = bed.pool.status()["evictions"]
        run, expected = PARTS[name]
        figures[name] = run(bed)
        if false := max(0, bed.pool.status()["evictions"] - evictions - expected):
            figures[name]["false_evictions"] = false
        program.show(name, figures[name])
    return figures


def measure(arguments: argparse.Namespace) -> Figures:
    given = {field.name: getattr(arguments, field.name) for field in fields(tarnby.Shape)}
    shape = replace(tarnby.SMALL if arguments.small else tarnby.FULL,
                    **{name: value for name, value in given.items() if value is not None})
    if arguments.pages:
        shape = replace(shape, shard_pages=2 * arguments.pages // shape.servers)
    began = time.monotonic()
    with running_slice(shape, arguments) as bed:
        start, stolen = time.monotonic(), machine.stolen_seconds()
        used = processes.cpu_seconds(bed.crowd.guest_pids())
        status = bed.pool.status()
        setup = {**asdict(shape), "clients": status["hosts"], "setup_s": start - began}
        program.show("shape", setup)
        parts = run_parts(bed, [name for name in PARTS if name in arguments.parts])
        end = time.monotonic()
        guest_cores = (processes.cpu_seconds(bed.crowd.guest_pids()) - used) / (end - start)
        stolen = (machine.stolen_seconds() - stolen) / (end - start) / (os.cpu_count() or 1)
        direct, *guests = load.stop_all([bed.crowd.direct, *bed.crowd.guests])
    parts["direct"] = verdicts.crowd_figures([direct], shape.rate * tarnby.DIRECT_SHARE, start, end,
                                             verdicts.MOST_DIRECT_LATENESS_US)
    parts["guests"] = verdicts.crowd_figures(guests, shape.rate * tarnby.GUESTS_SHARE, start, end)
    parts["guests"]["cores"] = guest_cores
    false_evictions = status["evictions"] + sum(part.get("false_evictions", 0) for part in parts.values())
    valid = bed.seats.apart and stolen <= MOST_STOLEN and all(part["valid"] for part in parts.values())
    return {"shape": setup, **parts, "false_evictions": false_evictions, "stolen": stolen, "valid": valid}


if __name__ == "__main__":
    parser = program.parser(__doc__, PARTS, list(PARTS))
    parser.add_argument("--small", action="store_true", help="a size for trying things out, on a few cores")
    for each in fields(tarnby.Shape):
        parser.add_argument("--" + each.name.replace("_", "-"), type=int,
                            help=f"default: {getattr(tarnby.FULL, each.name)}")
    parser.add_argument("--confirmed", action="store_true", help="reads go through the backup, as in VMs")
    parser.add_argument("--drain", default="", help="options of the drains, as in --drain='--rate 100MB/s'")
    chosen = parser.parse_args()
    rack.enter_namespaces()
    program.main("tarnby", lambda: measure(chosen),
                 ("false_evictions", "shape", *PARTS, "direct", "guests", "stolen", "valid"),
                 ["false_evictions"])
