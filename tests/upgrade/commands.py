"""Today's commands in a pool that an earlier release still leads."""

from pathlib import Path

from tests.faults.harness.pool import DIRECTORIES, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.upgrade.builds import RELEASE_0_5_0, build_of
from tests.upgrade.from_0_1_0 import refusal
from tests.upgrade.programs import restart_from, use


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


def fence_a_job_at_level_3(trial: Trial, new: Path) -> None:
    """A program of 0.3.0 tells no job, so a leader of 0.5.0 spares it."""
    pool = trial.start()
    trial.load("h1")
    for name in DIRECTORIES:
        restart_from(pool[name], build_of(RELEASE_0_5_0, new))
    trial.settle()
    use(trial, new)
    said = refusal(new, "fence", "--job", "17")
    require("may belong" in said, f"the fence hid that it spared a client: {said.strip()}")
