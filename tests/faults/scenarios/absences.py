"""Servers whose processes end while their memory stays: kills, planned restarts, and a stop of the pool."""

import shutil
from collections import Counter
from dataclasses import replace
from pathlib import Path

from tests.faults.harness.pool import DIRECTORIES, Pool, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.faults.scenarios.returns import pages_sent


def processes_killed_in_a_drain(trial: Trial) -> None:
    """A partner, the drained server, and then all at once, under small writes. None loses its memory."""
    pool = trial.start()
    trial.load("h1")
    trial.load("h2", "--small-batch", 16, "--reads", 0.2, "--rate", 1000)
    pool.command("drain", "s0", "--rate", "500KB/s")
    for names in (["s1"], ["s0"], pool.servers):
        for name in names:
            pool[name].pause()
        for name in names:
            pool[name].kill_process()
            pool[name].start()
        trial.settle()
    pool.command("drain", "s0", "--rate", "0", "--wait")
    trial.finish()


def start_from_a_link(trial: Trial, shape: Shape) -> tuple[Pool, Path]:
    """Also returns the path at which the pool's program is installed."""
    site = trial.site
    installed = site.folder / "pagepool"
    installed.symlink_to(site.program)
    trial.pool = Pool(replace(site, build=site.folder), shape, trial.network)
    trial.pool.start()
    trial.pool.site = site
    trial.sweep(reads=0)
    return trial.pool, installed


def restart_when_quiet(pool: Pool, *options: str) -> bool:
    """Whether it ends well. It is refused for as long as servers count as busy, as after their fill."""
    before = pool.status()["restart"]
    replies = []

    def is_taken() -> bool:
        replies.append(pool.attempt("restart", *options, "--wait"))
        return bool(pool.status()["restart"] != before)

    wait_for("the restart to be accepted", is_taken)
    return replies[-1] is not None


def servers_restarted_in_turn(trial: Trial) -> None:
    """They start a program that was installed meanwhile. Then there is none, and the restart stops."""
    pool, installed = start_from_a_link(trial, Shape(servers=4, pages=65536))
    clients = trial.usual_load("--rate", 200)
    before = pool.pages_by_pair()
    installed.unlink()
    shutil.copy(trial.site.program, installed)
    require(restart_when_quiet(pool, "--all"), "the restart failed")
    for name in pool.servers:
        require((pool[name].proc / "exe").resolve() == installed, f"{name} still runs the old program")
    require(pool.pages_by_pair() == before, "pages have changed places")
    calls = [call for client in clients for call in client.returns()]
    failures = Counter(call.status for call in calls if not call.answered)
    require(not failures, f"accesses got {dict(failures)}")
    sent = pages_sent(pool)
    require(sent <= len(calls), f"{sent} pages were sent, though there were only {len(calls)} calls")

    installed.unlink()
    pool["s0"].meant_to_run = pool["s1"].meant_to_run = False
    require(not restart_when_quiet(pool, "s0", "s1", "--patience", "1s"), "the restart went on")
    (failed,) = pool.status()["restart"]["failed"]
    pool[failed].finish(terminate=False)
    pool["s0"].meant_to_run = pool["s1"].meant_to_run = True
    installed.symlink_to(trial.site.program)
    pool[failed].start()
    trial.finish()


def power_cut_after_a_stop(trial: Trial) -> None:
    """Every machine of the pool loses power while its programs are suspended, and one disk is damaged."""
    disks = trial.site.folder
    pool = trial.start(Shape(memory=("32MiB",) * 5, server_options=("--park-dir", str(disks))))
    clients = trial.usual_load("--renew", "--reads", 0.2, "--rate", 1000)
    trial.allowed.add("lease_expired")
    pool.command("stop")
    pool.command("stop", "--cancel")
    trial.settle()

    require(sorted(pool.command("stop")["stop"]["parked"]) == pool.servers, "a server has not parked")
    for client in clients:
        client.process.pause()
    daemons = [*(f"etcd-{name}" for name in DIRECTORIES), *DIRECTORIES, *pool.servers]
    for name in reversed(daemons):
        pool[name].kill()
    (damaged,) = disks.glob("*-s0.parked")
    contents = bytearray(damaged.read_bytes())
    contents[len(contents) // 2] ^= 1
    damaged.write_bytes(contents)

    for name in daemons[:-1]:
        pool[name].start()
    wait_for("four servers to be back", lambda: list(pool.status()["stop"]["parked"]) == ["s4"])
    require(pool.status()["stop"]["emptied"] == ["s0"], "the damage went unnoticed")
    pool["s4"].start()
    for client in clients:
        client.process.resume()
    trial.finish()
    wait_for("the disks to be freed", lambda: not list(disks.glob("*.parked")))
