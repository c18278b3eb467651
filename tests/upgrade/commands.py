"""Today's commands in a pool that an earlier release still leads."""

from pathlib import Path

from tests.faults.harness.pool import DIRECTORIES, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.upgrade.programs import restart_from, use
from tests.upgrade.rolling import change_etcd_members


def cancel_a_stop_with_losses(trial: Trial, new: Path) -> None:
    pool = trial.start(Shape(servers=2, server_options=("--park-dir", str(trial.site.folder))))
    pool.command("stop")
    use(trial, new)
    for name in pool.servers:
        pool[name].kill()
    for file in trial.site.folder.glob("*.parked"):
        file.unlink()
    for name in pool.servers:
        pool[name].start()
    wait_for("empty starts", lambda: sorted(pool.status()["stop"].get("emptied", [])) == pool.servers)
    require(pool.attempt("stop", "--cancel") is None, "pages were given up without consent")
    pool.command("stop", "--cancel", "--yes")
    wait_for("the loss to be declared", lambda: int(pool.status()["pages_lost"]) == pool.shape.pages)


def stop_beside_old_programs(trial: Trial, new: Path) -> None:
    """An old directory would end the stop by itself, and an old etcd member may keep the table in memory."""
    pool = trial.start(Shape(servers=2, server_options=("--park-dir", str(trial.site.folder))))
    use(trial, new)
    for name in DIRECTORIES:
        require(pool.attempt("stop") is None, f"the pool was stopped while directory {name} was old")
        restart_from(pool[name], new)
        trial.settle()
    require(pool.attempt("stop") is None, "the pool was stopped while etcd's members were old")
    require(pool.status()["stop"] is None, "a stop that was refused has begun")
    change_etcd_members(trial, new)
    pool.command("stop")
    pool.command("stop", "--resume")
    pool.await_health()
