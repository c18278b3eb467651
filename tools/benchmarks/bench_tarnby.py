"""Replaces, stalls, drains and kills servers of a slice of Tarnby's pool, under its 25,600 clients."""

import argparse
import os
import shlex
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass, fields, replace
from functools import partial
from typing import Optional

from harness import agents, crowd, load, machine, processes, program, rack, slots, tarnby, verdicts
from harness import trial
from harness.machine import PAGE_BYTES
from harness.pool import REGION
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
    pool: rack.Rack
    crowd: crowd.Crowd
    drain_options: list[str]
    drain_rate: str
    spare: Optional[str] = None

    @contextmanager
    def observing(self, server: str) -> Iterator[load.Load]:
        """One machine has cores of its own, as every real one does, so its waits are the pool's doing."""
        options = {"hosts": self.shape.guests, "threads": 1, "rate": self.shape.rate * tarnby.OBSERVER_SHARE,
                   "watch": server, "spin": self.seats.apart, "pin": self.seats.apart, "slice": "10ms",
                   "filled": True, "sole_writer": True}
        with agents.on_machine(OBSERVER), load.launched(self.pool, options, self.seats.observer) as observer:
            observer.await_line("running")
            time.sleep(1 + verdicts.BEFORE_S)
            yield observer

    def record(self, server: str, event: Callable[[], Optional[Figures]]) -> tuple[Figures, load.Result]:
        """The event's own figures, and the waits of accesses to that server's pages meanwhile."""
        with self.observing(server) as observer:
            before = self.counts()
            start = time.monotonic()
            with trial.varying() as turns:
                found = event() or {}
            end = time.monotonic()
            rises = (now - before.get(name, now) for name, now in self.counts().items())
            counted = sum(rises, Counter[str]())
            time.sleep(verdicts.AFTER_S)
            result = observer.stop()
        trial.report(result, turns, "watched")
        print("@ first second", result.window("all", result.start, result.start + 1).quantile_us(1))
        return {**verdicts.waits(result, start, end), **verdicts.extra_work(counted), **found}, result

    def observe(self, server: str, event: Callable[[], Optional[Figures]]) -> Figures:
        return self.record(server, event)[0]

    def observe_copies(self, server: str, event: Callable[[], Optional[Figures]]) -> Figures:
        before = self.pages_sent()
        figures = self.observe(server, event)
        copies = (self.pages_sent() - before).total()
        return {"copies": copies, "copies_per_s": copies / figures["s"], **figures}

    def counts(self) -> dict[str, Counter[str]]:
        servers = self.pool.status()["servers"]
        return {each["name"]: self.pool.counts(each["name"]) for each in servers if each["in_touch"]}

    def pages_sent(self) -> Counter[str]:
        return Counter({each["name"]: each["pages_sent"] for each in self.pool.status()["servers"]})

    def start_drain(self, command: Sequence[str], paused: bool, *options: str) -> None:
        """Or changes its rate, if it is under way."""
        rate = slots.PAUSED_RATE if paused else self.drain_rate
        self.pool.call(*command, *self.drain_options, "--rate", rate, *options)

    def empty(self, server: str, *command: str) -> Figures:
        """Runs a drain's command, and asks every second what bounds it."""

        def drain() -> Figures:
            limits: Counter[str] = Counter()
            with ThreadPoolExecutor(1) as caller:
                call = caller.submit(self.start_drain, command, False, "--wait")
                while not wait([call], timeout=1).done:
                    limits[str((self.pool.server(server)["drain"] or {}).get("limit"))] += 1
                call.result()
            return {"bound_by": max(limits, key=limits.__getitem__, default=None), "limits": dict(limits)}

        figures = self.observe_copies(server, drain)
        return {"tarnby_minutes": self.shape.minutes_at_tarnby(figures["copies_per_s"]), **figures}

    def empty_in_slots(self, server: str, *command: str) -> Figures:
        """Runs a drain's command with its copies paused for half of the time."""
        pairs: list[slots.Pair] = []

        def drain() -> None:
            with ThreadPoolExecutor(1) as caller:
                call = caller.submit(self.start_drain, command, False, "--wait")
                wait([call], timeout=max(slots.SLOT_S))
                pairs.extend(slots.alternate(partial(self.start_drain, command), call.done))
                call.result()

        figures, result = self.record(server, drain)
        all_pages = slots.compare(result, "all", pairs)
        return {"pairs": len(pairs), "p99_before": figures["p99_before"], "p99_after": figures["p99_after"],
                **slots.compare(result, "watched", pairs), "all_pages_over_paused": all_pages["over_paused"],
                "max_ms": figures["max_ms"], "valid": figures["valid"], "more": {"all_pages": all_pages}}

    def next_replacement(self) -> tuple[str, ...]:
        """The server and the command. The second replacement undoes the first."""
        old, new = "s0", f"s{self.shape.servers}"
        if self.spare is None:
            self.pool.add_server()
        else:
            old, new = new, old
            self.pool.call("drain", new, "--cancel")
        self.spare = old
        return old, "replace", old, new


def control(bed: Slice) -> Figures:
    return bed.observe("s0", lambda: time.sleep(CONTROL_S))


def bare_tcp(bed: Slice) -> Figures:
    rate, cores = bed.shape.copies_per_s(CONTROL_MINUTES), bed.pool.cores.of_server(bed.shape.servers)
    figures = bed.observe("s0", lambda: rack.send_bare_tcp(bed.pool, rate * CONTROL_S, rate, cores))
    return {"copies_per_s": rate * CONTROL_S / figures["s"], **figures}


def replacement(bed: Slice) -> Figures:
    return bed.empty(*bed.next_replacement())


def replacement_in_slots(bed: Slice) -> Figures:
    return bed.empty_in_slots(*bed.next_replacement())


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


def onto_others_in_slots(bed: Slice) -> Figures:
    if bed.pool.server("s2")["drain"]:
        bed.pool.call("drain", "s2", "--cancel")
        bed.pool.call("rebalance", "--now", "--wait")
    return bed.empty_in_slots("s2", "drain", "s2")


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
    "replace-slots": (replacement_in_slots, 0),
    "stall": (stall, 1),
    "others": (onto_others, 0),
    "others-slots": (onto_others_in_slots, 0),
    "kill": (kill, 1),
}


@contextmanager
def running_slice(shape: tarnby.Shape, arguments: argparse.Namespace) -> Iterator[Slice]:
    seats = tarnby.seat(shape, machine.ALLOWED, tarnby.TIGHT if arguments.wide else tarnby.ROOMY)
    if arguments.offload and not seats.apart:
        raise processes.Failure("--offload needs two cores for each server, apart from the clients'")
    os.sched_setaffinity(0, seats.pool.control)
    link = rack.Link(f"{shape.link_mbit}mbit", burst="80kb", queue="4mb", leased=not arguments.confirmed,
                     offloaded=arguments.offload)
    options = ["--shards", 1, "--memory", shape.server_bytes]
    with rack.empty_rack(seats.pool, shape.servers, options, arguments.set, link) as pool, \
            ExitStack() as stack:
        if arguments.wide:
            # A thread that touches new memory would take a shard's one core for milliseconds at a time.
            for number in range(shape.servers):
                pool.seat_threads(f"s{number}", seats.pool.of_server(number), seats.pool.clients)
        observed = int(shape.pages * OBSERVER_PAGES)
        for name, pages in ((REGION, observed), (crowd.REGION, shape.pages - observed)):
            pool.call("region", "create", name, "--size", pages * PAGE_BYTES)
        load.fill(pool)
        alone = replace(pool, cores=replace(pool.cores, clients=seats.observer_agent))
        agents.start_agents(stack, alone, [OBSERVER], 1)
        gathered = crowd.gather(stack, pool, shape, seats)
        yield Slice(shape, seats, pool, gathered, shlex.split(arguments.drain), arguments.rate)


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
    shape = replace(tarnby.SMALL if arguments.small else tarnby.WIDE if arguments.wide else tarnby.FULL,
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
        parts = run_parts(bed, arguments.parts)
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
    bed_kind = parser.add_mutually_exclusive_group()
    bed_kind.add_argument("--wide", action="store_true",
                          help="24 servers with a core each, and no core for a replacement")
    bed_kind.add_argument("--offload", action="store_true",
                          help="packets are received off the shards' cores, as with a real card; needs root")
    for each in fields(tarnby.Shape):
        parser.add_argument("--" + each.name.replace("_", "-"), type=int,
                            help=f"default: {getattr(tarnby.FULL, each.name)}")
    parser.add_argument("--confirmed", action="store_true", help="reads go through the backup, as in VMs")
    parser.add_argument("--rate", default="0", help="of the drains, as in 100MB/s; default: no limit")
    parser.add_argument("--drain", default="", help="their other options, as in --drain='--batch 64'")
    chosen = parser.parse_args()
    rack.enter_namespaces(as_root=chosen.offload)
    trial.start()
    program.main("tarnby", lambda: measure(chosen),
                 ("false_evictions", "shape", *PARTS, "direct", "guests", "stolen", "valid"),
                 ["false_evictions"])
