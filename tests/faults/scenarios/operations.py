"""Every injury to every party to a move or a fill."""

import time

from tests.faults.harness.injuries import INJURIES, injured
from tests.faults.harness.pool import DIRECTORIES, REGION, Json, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import log, require, wait_for

# Longer than the silence that gets a server evicted or a leader replaced, and shorter than a client's lease.
INJURY_SECONDS = 1.2


def hurt(trial: Trial, move: Json, victim: str, injury: str) -> None:
    pool = trial.pool
    log(f"{injury} of the {victim} during {move}")
    if victim == "client":
        client = trial.running_clients()[-1]
        machine, process = client.machine, client.process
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
    pool = trial.start(Shape(pages=16384))
    trial.network.limit(pool.servers, megabits=150)
    trial.usual_load("--rate", 1000)
    for injury in INJURIES:
        trial.network.isolate(pool.fullest())
        hurt(trial, pool.await_move("repair"), victim, injury)
        trial.network.heal()
        trial.settle()
    trial.finish()


def verdict_kept_from_the_source(trial: Trial) -> None:
    """The source asks to publish page 0 and never hears the answer. Clients that know only the source go on
    reading and writing there, while a new client writes at the target."""
    # Nobody is suspected, so the source stays a member, with a good read lease, for as long as it is deaf.
    pool = trial.start(Shape(settings={"silence": "10s"}))
    source, target = pool.locate(0)["primary"], pool.spare_server(0)
    trial.load("h1", hot=[0])
    bystander = trial.load("h3", "--hot-share", 0)
    trial.network.cut(["h1"], [*DIRECTORIES, target, pool.locate(0)["backup"]])
    pool[target].pause()
    pool.attempt("move", REGION, "0", "--to", target, "--timeout", "300ms")
    pool.await_move("primary")
    trial.network.drop(DIRECTORIES, [source])
    pool[target].resume()
    pool.command("move", REGION, "0", "--to", target)
    # The source refuses a client that joined after it went deaf, so a new one is sure of page 0 alone.
    trial.load("h2", "--hot-share", 1, hot=[0])
    trial.record("h4", "--hot-pages", 0)
    mark = bystander.mark()
    time.sleep(2)
    statuses = {answer.status for answer in bystander.returns(mark) if answer.page != 0}
    require(bool(statuses) and statuses <= {"ok", "conflict"}, f"the other pages gave {statuses}")
    trial.network.heal()
    trial.finish()


def region_dropped_in_a_drain(trial: Trial) -> None:
    """Its clients get `no_region`, and a new region of the same name shows none of its bytes."""
    pool = trial.start(Shape(settings={"move_slice_pages": 1}))
    clients = trial.usual_load()
    trial.allowed.add("no_region")
    source = pool.fullest()
    pool.command("drain", source)
    pool[pool.await_move("primary")["to"]].kill()
    pool.command("region", "drop", REGION)
    pool.command("region", "create", REGION, "--size", "16MiB")
    for client in clients:
        wait_for("no_region", lambda: any(answer.status == "no_region" for answer in client.returns()))
    time.sleep(1)
    trial.stop(clients)
    pool.await_drain(source)
    wait_for("the pages to be freed", lambda: all(
        server["pages_held"] == 0 for server in pool.status()["servers"] if server["state"] != "down"))
    copy = trial.site.folder / "copy"
    pool.command("get", REGION, str(copy))
    require(copy.read_bytes() == bytes(16 << 20), "the new region is not all zeros")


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
