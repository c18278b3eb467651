"""What commands tell an operator who is about to take the next server down."""

import time

from tests.faults.harness.pool import DIRECTORIES, Pool, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for


def passes_check(pool: Pool) -> bool:
    return pool.attempt("status", "--check") is not None


def server_dies_with_the_directories(trial: Trial) -> None:
    """The new leader's table still gives the dead server its copies. The operator crashes its partner as soon
    as the check passes, and no page may be lost."""
    pool = trial.start()
    trial.usual_load()
    place = pool.locate(0)
    for name in [*DIRECTORIES, place["primary"]]:
        pool[name].kill()
    time.sleep(3)
    for name in DIRECTORIES:
        pool[name].start()
    wait_for("the check to pass", lambda: passes_check(pool), 0)
    pool[place["backup"]].kill()
    require(pool.state_of(place["primary"]) == "down", "the check passed with a dead server listed")
    trial.finish()


def check_with_servers_paused(trial: Trial) -> None:
    """Their last reports are recent when the check is asked, and old by the end."""
    pool = trial.start(Shape(settings={"silence": "2s"}))
    trial.usual_load("--renew")
    trial.allowed.add("lease_expired")
    drained = pool.fullest()
    pool.command("drain", drained, "--wait")
    holders = [name for name in pool.servers if name != drained]
    for name in pool.servers:
        pool[name].pause()
    require(not passes_check(pool), "the check passed with every server paused")
    require(pool.status()["unconfirmed_servers"] == holders, "the status does not name the silent servers")
    for name in pool.servers:
        pool[name].resume()
    wait_for("the check to pass", lambda: passes_check(pool))

    for name in holders:
        pool[name].pause()
    require(not pool.command("drain", drained)["drain"]["safe_to_switch_off"],
            "a server was called safe to switch off with all others paused")
    for name in holders:
        pool[name].resume()
    pool.command("drain", drained, "--wait")
    pool[drained].kill()
    trial.finish()
