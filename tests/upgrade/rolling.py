"""The steps of "Upgrading" in docs/reference/operations.md, under recorded load."""

import time
from collections import Counter
from pathlib import Path

from tests.faults.harness.client import Client
from tests.faults.harness.pool import DIRECTORIES, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import log, require, wait_for
from tests.faults.scenarios.absences import start_from_a_link
from tests.faults.scenarios.agents import guest, start_agent
from tests.upgrade.programs import restart_from, start_from, use

# Long enough for a restart of an agent or a change of leader, and shorter than the wait for a stalled server.
TIMEOUT = ("--timeout-ms", 2000)


def change_directories(trial: Trial, build: Path) -> None:
    """The leader goes first, so that the others must read what the other program wrote, and lead after it."""
    pool = trial.pool
    leader = str(pool.status()["leader"])
    for name in sorted(DIRECTORIES, key=lambda other: other != leader):
        restart_from(pool[f"etcd-{name}"], build)
        restart_from(pool[name], build)
        pool.command("drain", pool.fullest(), "--wait")
        for server in pool.status()["servers"]:
            if server["drain"]:
                pool.command("drain", server["name"], "--cancel")
        trial.settle()


def change_etcd_members(trial: Trial, build: Path) -> None:
    for name in DIRECTORIES:
        member = trial.pool[f"etcd-{name}"]
        starts = member.log_path.read_text().count("starting etcd")
        restart_from(member, build)
        wait_for("its return", lambda: member.log_path.read_text().count("starting etcd") > starts)
        trial.settle()


def raise_level(trial: Trial) -> None:
    before = trial.pool.status()["format"]
    require(before["level"] < before["newest"], f"the pool already has the newest level: {before}")
    trial.pool.command("upgrade")
    after = trial.pool.status()["format"]
    require(after["level"] == after["newest"], f"the format level was not raised: {after}")


def require_no_failure(trial: Trial) -> None:
    failures = Counter(call.status for client in trial.clients for call in client.returns()
                       if not call.answered)
    require(not failures, f"the upgrade failed: accesses got {dict(failures)}")


def with_no_failed_access(trial: Trial, new: Path) -> None:
    """Old and new programs run side by side, directly and through old and new agents."""
    old = trial.site.build
    pool = trial.start()
    agents = [start_agent(trial, machine) for machine in ("h1", "h2")]

    def start_programs() -> list[Client]:
        return [guest(trial, "h1", *TIMEOUT), guest(trial, "h2", "--small-batch", 16, *TIMEOUT),
                trial.load("h3", *TIMEOUT), trial.load("h4", "--small-batch", 16, *TIMEOUT)]

    def has_its_share(name: str, evictions: int) -> bool:
        status = pool.status()
        require(status["evictions"] <= evictions, "the upgrade failed: a server was evicted")
        return pool.server(name)["copies"] > 0 and not status["moves"] and not status["rebalance"]["active"]

    old_programs = start_programs()
    use(trial, new)
    start_programs()
    restart_from(agents[0], new)

    log("directories: forward, back, and forward again")
    for build in (new, old, new):
        change_directories(trial, build)
        require_no_failure(trial)

    log("servers: each drains to the others")
    # A process that starts under a server's name evicts the last. There must be no other eviction.
    for evictions, name in enumerate(pool.servers, start=pool.status()["evictions"] + 1):
        try:
            restart_from(pool[name], new)
            pool.await_health()
            pool.command("rebalance")
            wait_for(f"{name} to take pages", lambda: has_its_share(name, evictions))
        finally:
            # Also if a step is stuck, since failed accesses then say more about the cause.
            require_no_failure(trial)

    log("agents and programs")
    require(pool.attempt("upgrade") is None, "the level was raised above that of running programs")
    restart_from(agents[1], new)
    trial.settle()
    trial.stop(old_programs)
    raise_level(trial)
    pool.command("drain", pool.fullest(), "--wait")
    trial.finish()
    require_no_failure(trial)


def with_its_memory(trial: Trial, new: Path) -> None:
    """`pagepool restart` starts the new program on each server. It fails if one comes back empty."""
    pool, installed = start_from_a_link(trial, Shape())
    pool.command("settings", "--set", "require_zones=false")  # As in a pool that 0.5.0 made.
    old_programs = trial.usual_load("--rate", 200)
    settings = pool.command("settings")["settings"]
    installed.unlink()
    installed.symlink_to(new / "pagepool")
    use(trial, new)
    for name in DIRECTORIES:
        restart_from(pool[name], new)
    trial.settle()
    pool.command("restart", "--all", "--wait", "--force")  # On a slow machine, any load is too much.
    for name in pool.servers:
        require((pool[name].proc / "exe").resolve() == new / "pagepool", f"{name} runs the old program")
    trial.load("h4")
    trial.stop(old_programs)
    require(pool.attempt("upgrade") is None, "the level was raised above that of etcd's members")
    change_etcd_members(trial, new)
    raise_level(trial)
    require(pool.command("settings")["settings"].items() >= settings.items(), "a setting has changed")
    trial.finish()


def through_faults(trial: Trial, new: Path) -> None:
    """A server crashes, and others stall, while both programs hold copies."""
    pool = trial.start()
    old_programs = trial.usual_load()
    use(trial, new)
    trial.load("h4")
    for name in DIRECTORIES:
        restart_from(pool[name], new)
    for name in pool.servers[:2]:
        restart_from(pool[name], new)
        pool.await_health()
    pool.command("rebalance", "--wait")

    log("a new server stalls, then an old one, then one of each")
    for stalled in (["s0"], ["s4"], ["s1", "s3"]):
        for name in stalled:
            pool[name].pause()
        time.sleep(1.5)
        for name in stalled:
            pool[name].resume()
        trial.settle()

    pool["s2"].kill()
    pool.await_eviction("s2")
    start_from(pool["s2"], new)
    trial.settle()
    for name in pool.servers[3:]:
        restart_from(pool[name], new)
        trial.settle()
    trial.stop(old_programs)
    change_etcd_members(trial, new)
    raise_level(trial)
    trial.finish()
