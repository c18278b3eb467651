"""The steps of "Upgrading" in docs/operations.md, under recorded load."""

from pathlib import Path

from tests.faults.harness.pool import DIRECTORIES
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import log, require
from tests.upgrade.programs import restart_from, start_from, use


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


def one_process_at_a_time(trial: Trial, new: Path) -> None:
    old = trial.site.build
    pool = trial.start()
    old_hosts = trial.usual_load()
    use(trial, new)
    trial.load("h4")

    log("directories: forward, back, and forward again")
    for build in (new, old, new):
        change_directories(trial, build)

    log("servers: each drains to the others, but for one that crashes while both programs hold copies")
    for name in pool.servers:
        if name == pool.servers[2]:
            pool[name].kill()
            pool.await_eviction(name)
            start_from(pool[name], new)
        else:
            restart_from(pool[name], new)
        trial.settle()

    log("clients")
    for host in old_hosts:
        trial.stop([host])
        trial.load(host.machine)

    pool.command("upgrade")
    levels = pool.status()["format"]
    require(levels["level"] == levels["newest"], f"the format level was not raised: {levels}")
    trial.finish()
