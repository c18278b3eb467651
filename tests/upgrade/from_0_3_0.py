"""Today's commands in a pool that still runs release 0.3.0."""

import subprocess
from pathlib import Path

from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require
from tests.upgrade.programs import use


def growth_is_refused(trial: Trial, new: Path) -> None:
    pool = trial.start()
    use(trial, new)
    trial.load("h1")
    pool.command("region", "create", "graph", "--size", "1MiB")
    done = subprocess.run([new / "pagepool", "region", "grow", "graph", "--size", "2MiB"],
                          capture_output=True, text=True)
    require("pagepool upgrade" in done.stderr, f"the growth ended with {done.returncode}: {done.stderr}")
    trial.finish()
