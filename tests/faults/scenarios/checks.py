"""What commands tell an operator who is about to take the next server down."""

import json
import subprocess
import time

from tests.faults.harness.pool import DIRECTORIES, Pool, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import PATIENCE, require, wait_for


def passes_check(pool: Pool) -> bool:
    return pool.attempt("status", "--check") is not None


def check_finds_two_copies(pool: Pool) -> bool:
    """The check's word on the pages, while a server is dead. So it must never pass."""
    done = subprocess.run([pool.site.program, "status", "--check", "--json"], capture_output=True, text=True,
                          timeout=PATIENCE)
    require(done.returncode != 0, "the check passed with a server dead")
    return bool(json.loads(done.stdout or "{}").get("every_page_has_two_copies"))


def server_dies_with_the_directories(trial: Trial) -> None:
    """The new leader's table still gives the dead server its copies. The operator crashes its partner as soon
    as the check finds two copies of every page, and no page may be lost."""
    pool = trial.start()
    trial.usual_load()
    place = pool.locate(0)
    for name in [*DIRECTORIES, place["primary"]]:
        pool[name].kill()
    time.sleep(3)
    for name in DIRECTORIES:
        pool[name].start()
    wait_for("the check to find two copies", lambda: check_finds_two_copies(pool), 0)
    pool[place["backup"]].kill()
    require(pool.state_of(place["primary"]) == "down", "the check passed with a dead server listed")
    require(not passes_check(pool), "the check passed with servers missing")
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
