"""Today's nbdkit in a pool whose directories go back to release 0.5.0."""

from pathlib import Path

from tests.faults.harness.pool import DIRECTORIES, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.faults.interfaces.disk import Disk, try_to_connect
from tests.faults.scenarios.block_device import PAGE, is_sending, kill_with_a_page_unsent, launch_nbdkit
from tests.upgrade.programs import restart_from, use


def no_takeover_under_an_old_leader(trial: Trial, new: Path) -> None:
    """That leader would spare a killed nbdkit that had a name, and say that all is well."""
    old = trial.site.build
    pool = trial.start(Shape(servers=3, settings={"host_lease": "120s", "link_timeout": "60s"}))

    def lead_with(build: Path) -> None:
        for name in DIRECTORIES:
            restart_from(pool[name], build)
        pool.await_health()

    lead_with(new)
    use(trial, new)
    kill_with_a_page_unsent(trial, writer="left")
    lead_with(old)
    launch_nbdkit(trial, "h2")

    def is_refused() -> bool:
        require(try_to_connect("h2") is None, "the successor opened, though its predecessor was not fenced")
        return "upgrade the directories first" in pool["h2"].log_path.read_text()

    wait_for("a refusal", is_refused)
    lead_with(new)
    disk = Disk("h2")
    require(disk.write(0, b"N" * PAGE) and disk.flush(), "the successor cannot write")
    require(is_sending(trial), "the kernel no longer holds the page")
    trial.network.heal()
    wait_for("the kernel to send the page", lambda: not is_sending(trial))
    require(disk.read(0, PAGE) == b"N" * PAGE, "the killed nbdkit's write replaced a flushed one")
    trial.finish()
