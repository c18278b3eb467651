"""A server that stalls, is evicted, and comes back with its memory."""

import time
from collections.abc import Callable

from tests.faults.harness.pool import Pool, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import log, require, wait_for


def stall(pool: Pool, name: str, seconds: float = 0.3) -> None:
    """For that long after its eviction."""
    pool[name].pause()
    pool.await_eviction(name)
    time.sleep(seconds)
    pool[name].resume()


def pages_sent(pool: Pool) -> int:
    time.sleep(0.3)  # For the servers' last reports.
    return sum(server["pages_sent"] for server in pool.status()["servers"])


def server_returns(trial: Trial) -> None:
    """It gets back its copies and then its primaries, and is sent few pages. Then a partner crashes, so the
    pages that it kept are read."""
    pool = trial.start(Shape(pages=65536, settings={"rebalance_delay": "200ms", "return_wait": "1min"}))
    trial.usual_load("--rate", 500)
    before = pool.server("s0")
    stall(pool, "s0", 1.5)
    trial.settle()
    pool.command("rebalance", "--on")
    wait_for("s0 to get primaries",
             lambda: int(pool.server("s0")["primaries"]) >= 0.4 * int(before["copies"]))
    pool.command("rebalance", "--off")
    sent = pages_sent(pool)
    log(f"{sent} pages were sent for a server with {before['copies']}")
    require(pool.server("s0")["copies"] == before["copies"], "s0 did not get its copies back")
    require(sent <= before["copies"] / 10, f"{sent} pages were sent for a server with {before['copies']}")
    pool["s1"].kill()
    trial.finish()


def slow_return(trial: Trial) -> Pool:
    """Hosts write all over a small region, and the pool waits for a stalled server."""
    pool = trial.start(Shape(settings={"return_wait": "1min"}))
    trial.usual_load("--reads", 0.2, "--rate", 500)
    return pool


def await_return(trial: Trial) -> str:
    """Stalls s0, on links so slow that its return can be disturbed. Gives a server that sends to it."""
    def senders() -> list[str]:
        return [move["from"] for move in trial.pool.status()["moves"] if move["to"] == "s0"]

    trial.pool["s0"].pause()
    trial.pool.await_eviction("s0")
    trial.network.limit(trial.pool.servers)
    trial.sweep(reads=0)  # With every page changed, the return is too long to slip between two looks.
    trial.network.limit(trial.pool.servers, megabits=20)
    trial.pool["s0"].resume()
    return wait_for("s0 to be caught up", senders, 0)[0]


def server_flaps(trial: Trial) -> None:
    """It stalls again during each return, and at last a partner crashes."""
    pool = slow_return(trial)
    for _ in range(3):
        sender = await_return(trial)
    pool[sender].kill()
    pool[sender].start()
    trial.network.limit(pool.servers)
    trial.finish()


def second_faults_in_returns(trial: Trial) -> None:
    """The only whole copy, the backup that took writes meanwhile, the server itself or the leader crashes."""
    pool = slow_return(trial)
    victims: list[Callable[[str], str]] = [
        lambda sender: sender,
        lambda sender: next(name for name in pool.servers if name not in (sender, "s0")),
        lambda _: str(pool.status()["leader"]),
        lambda _: "s0"]
    for choose in victims:
        victim = pool[choose(await_return(trial))]
        victim.kill()
        victim.start()
        trial.network.limit(pool.servers)
        trial.settle()
    trial.finish()


def server_returns_to_a_full_pool(trial: Trial) -> None:
    """No server has room for one more page, and none is needed."""
    pool = trial.start(Shape(servers=4, memory=("16MiB",) * 4, pages=16384, written=False,
                             server_options=("--overcommit",)))
    trial.allowed.add("no_space")
    written = [page for page, answer in trial.sweep(reads=0, all_ok=False).items() if answer.answered]
    require(len(written) < pool.shape.pages, "the pool did not fill up")
    trial.load("h1", "--hot-share", 1, "--rate", 1000, hot=written[::len(written) // 256])
    stall(pool, "s0", 1)
    trial.finish()
