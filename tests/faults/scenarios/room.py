"""Repairs in a pool that has little or no room left."""

import time

from tests.faults.harness.pool import Pool, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for

PAGES_IN_MEBIBYTE = 256


def room_only_beside_the_survivor(trial: Trial) -> None:
    """Once the small servers are full, the other large one has both the room and the only copies."""
    pool = trial.start(Shape(servers=4, shards=1, memory=("64MiB", "64MiB", "128MiB", "128MiB"),
                             pages=125 * PAGES_IN_MEBIBYTE))
    trial.usual_load()
    pool["s3"].kill()
    pool.await_eviction("s3")
    trial.finish()


def pause_one_of_a_full_pool(trial: Trial) -> Pool:
    """Every new backup is full, and has the second copy of the writes that clients make meanwhile."""
    pool = trial.start(Shape(servers=4, memory=("16MiB",) * 4, pages=64 * PAGES_IN_MEBIBYTE, written=False,
                             server_options=("--overcommit",), settings={"return_wait": "0s"}))
    trial.allowed.add("no_space")
    written = [page for page, answer in trial.sweep(reads=0, all_ok=False).items() if answer.answered]
    require(len(written) < pool.shape.pages, "the pool did not fill up")
    for machine in ("h1", "h2"):
        trial.load(machine, "--hot-share", 1, "--rate", 1000, hot=written[::len(written) // 256])
    pool["s0"].pause()
    pool.await_eviction("s0")
    time.sleep(2)
    require(pool.status()["pages_short_of_copies"] > 0, "a full pool found room to repair")
    return pool


def full_backups_replaced(trial: Trial) -> None:
    pool = pause_one_of_a_full_pool(trial)
    pool.add_server(memory="32MiB")
    wait_for("the repair", lambda: int(pool.status()["pages_short_of_copies"]) == 0)
    pool["s0"].resume()
    trial.finish()


def crash_after_full_backups_are_replaced(trial: Trial) -> None:
    """The last whole copy goes, so the latest writes must come from backups that have been replaced."""
    pool = pause_one_of_a_full_pool(trial)
    trial.network.limit(pool.servers, megabits=10)
    spare = pool.add_server()

    def senders() -> list[str]:
        return [move["from"] for move in pool.status()["moves"] if move["to"] == spare]

    survivor = wait_for("a repair to the new server", senders, 0)[0]
    pool[survivor].kill()

    def merge_waits() -> bool:
        """Pages that a promoted backup withholds are unavailable too, but wait for one server only."""
        status = pool.status()
        return status["pages_unavailable"] > 0 and {"s0", survivor} <= set(status["awaited_servers"])

    wait_for("a merge", merge_waits, 0)
    pool["s0"].resume()
    trial.network.limit(pool.servers)
    pool.add_server()
    trial.finish()
