"""Changes which build a pool's processes and commands come from."""

import signal
from dataclasses import replace
from pathlib import Path

from tests.faults.harness.process import Process
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require


def use(trial: Trial, build: Path) -> None:
    """Commands and new processes come from `build` from now on."""
    trial.site = trial.pool.site = replace(trial.site, build=build)


def start_from(process: Process, build: Path) -> None:
    """Starts a daemon that has ended, with the same arguments and the program in `build`."""
    program = build / "pagepool"
    process.command = [str(program) if word.endswith("/pagepool") else word for word in process.command]
    require(str(program) in process.command, f"{process.name} does not run pagepool")
    process.start()


def restart_from(process: Process, build: Path) -> None:
    # etcd ends by raising the signal again.
    require(process.finish() in (0, -signal.SIGTERM), f"{process.name} did not stop cleanly")
    start_from(process, build)
