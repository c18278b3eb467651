"""Every injury to every party to a move or a fill."""

import time

from faults.harness.injuries import INJURIES, injured
from faults.harness.pool import Json, Shape
from faults.harness.trial import Trial
from faults.harness.waiting import log, require

# Longer than the silence that gets a server evicted or a leader replaced, and shorter than a host's lease.
INJURY_SECONDS = 1.2


def hurt(trial: Trial, move: Json, victim: str, injury: str) -> None:
    pool = trial.pool
    log(f"{injury} of the {victim} during {move}")
    if victim == "host":
        host = trial.running_hosts()[-1]
        machine, process = host.machine, host.process
    else:
        machine = (move["from"] if victim == "source" else move["to"] if victim == "target"
                   else pool.locate(move["first_page"])["backup"] if victim == "backup"
                   else pool.status()["leader"])
        process = pool[machine]
    with injured(trial, injury, machine, process, peer=move["to" if machine == move["from"] else "from"]):
        time.sleep(INJURY_SECONDS)
    if not process.meant_to_run:
        trial.load(machine)


def hurt_in_move(trial: Trial, victim: str) -> None:
    """With small slices, a drain is always in one of a move's steps, and chance picks which."""
    pool = trial.start(Shape(settings={"move_slice_pages": 2}))
    trial.usual_load()
    for injury in INJURIES:
        source = pool.fullest()
        pool.command("drain", source)
        hurt(trial, pool.await_move("primary"), victim, injury)
        pool.await_health()
        pool.await_drain(source)
        pool.attempt("drain", source, "--cancel")
        trial.settle()
    trial.finish()


def hurt_in_fill(trial: Trial, victim: str) -> None:
    """The fill replaces a server that is cut off but alive, so even its source's crash must lose nothing."""
    pool = trial.start(Shape(pages=16384, settings={"copy_window_pages": 16}))
    for server in pool.servers:
        trial.network.limit(server, megabits=150)
    trial.usual_load("--rate", 1000)
    for injury in INJURIES:
        trial.network.isolate(pool.fullest())
        hurt(trial, pool.await_move("repair"), victim, injury)
        trial.network.heal()
        trial.settle()
    trial.finish()


def hot_drain_with_short_writes(trial: Trial) -> None:
    """With no fault, drains of pages that are rewritten without pause finish, and evict nobody."""
    pool = trial.start()
    for server in pool.servers:
        trial.network.shrink_send_buffers(server)
    trial.usual_load("--reads", 0.1, "--hot-share", 0.9, "--rate", 5000)
    for batch in ("1", "256"):
        source = pool.fullest()
        pool.command("drain", source, "--wait", "--batch", batch)
        pool[source].kill()
        pool[source].start()
        trial.settle()
    require(pool.status()["evictions"] <= 2, "a server was evicted that had not been killed")
    trial.finish()
