"""Today's commands in a pool that an earlier release still leads."""

from pathlib import Path

from tests.faults.harness.pool import Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.upgrade.programs import use


def cancel_a_stop_with_losses(trial: Trial, new: Path) -> None:
    pool = trial.start(Shape(servers=2, server_options=("--park-dir", str(trial.site.folder))))
    use(trial, new)
    pool.command("stop")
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
