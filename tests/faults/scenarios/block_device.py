"""The block device's writes that go unanswered: each lands at most once, and never after a flush."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from tests.faults.harness.network import address_of
from tests.faults.harness.pool import Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.faults.interfaces.disk import Disk

PAGE = 4096
# Only the changed bytes are sent, and hold_pages lets a packet of up to 1,000 bytes through.
PART = 2000
OLD = b"O"


def launch_nbdkit(trial: Trial, gateway: str, timeout: int = 60, writer: str = "") -> None:
    trial.pool.launch(gateway, gateway, "nbdkit", "-f", "-i", address_of(gateway),
                      trial.site.build / "nbdkit-pagepool-plugin.so", "region=disk", f"timeout={timeout}",
                      "other_machines=true", *([f"writer={writer}"] if writer else []))


def serve_disk(trial: Trial, gateway: str, timeout: int = 60, writer: str = "") -> Disk:
    launch_nbdkit(trial, gateway, timeout, writer)
    return Disk(gateway)


class Change:
    """Fills some bytes with one value, through an nbdkit of its own, so that no other change holds it up."""

    def __init__(self, name: str, gateway: str, disk: Disk, offset: int, data: bytes) -> None:
        self.name, self.gateway, self.disk, self.offset, self.data = name, gateway, disk, offset, data

    def make(self) -> bool:
        if not any(self.data):
            return self.disk.zero(self.offset, len(self.data))
        return self.disk.write(self.offset, self.data)

    def undo(self, disk: Disk) -> None:
        require(disk.write(self.offset, OLD * len(self.data)), f"an I/O error in undoing {self.name}")

    def read(self, disk: Disk) -> bytes:
        return wait_for(f"a read of {self.name}", lambda: disk.read(self.offset, len(self.data)))


def start(trial: Trial, lease: int, timeout: int) -> tuple[list[Change], Disk]:
    """Returns changes whose pages will wait in their gateways' kernels, and another way to the disk."""
    trial.start(Shape(servers=3, settings={"host_lease": f"{lease}s", "link_timeout": "30s"}))
    trial.pool.command("region", "create", "disk", "--size", "32KiB")
    kinds = [("a write of two pages", "h1", 0, b"A" * 2 * PAGE),
             ("a write of part of a page", "h2", 2 * PAGE + 100, b"A" * PART),
             ("the zeroing of a page", "h3", 3 * PAGE, bytes(PAGE)),
             ("the zeroing of part of a page", "h4", 4 * PAGE + 100, bytes(PART))]
    changes = [Change(name, gateway, serve_disk(trial, gateway, timeout, writer=gateway), offset, data)
               for name, gateway, offset, data in kinds]
    elsewhere = serve_disk(trial, "h5", writer="h5")
    require(not elsewhere.can_trim(), "trim is offered, and no change here covers it")
    for change in changes:
        change.undo(elsewhere)
    trial.network.hold_pages([change.gateway for change in changes])
    return changes, elsewhere


def nbd_paused_past_its_lease(trial: Trial) -> None:
    """Changes land unanswered and are undone from elsewhere. The gateways must not send them again, nor
    take any other write from a connection that was open during the lapse."""
    lease = 4
    changes, elsewhere = start(trial, lease, timeout=60)
    with ThreadPoolExecutor(len(changes)) as threads:
        results = [threads.submit(change.make) for change in changes]
        time.sleep(0.5)
        require(not any(result.done() for result in results), "a change was answered")
        for change in changes:
            trial.pool[change.gateway].pause()
        try:
            trial.network.heal()
            for change in changes:
                wait_for(f"{change.name} to land", lambda: change.read(elsewhere) == change.data)
            time.sleep(lease + 1)
            for change in changes:
                change.undo(elsewhere)
        finally:
            for change in changes:
                trial.pool[change.gateway].resume()
    require(not any(result.result() for result in results), "a change was confirmed past the lease")
    for change in changes:
        change.read(change.disk)
        require(not change.make(), f"{change.name} was taken from a connection that had seen the lapse")
    twice = [change.name for change in changes if change.read(elsewhere) != OLD * len(change.data)]
    require(not twice, f"these landed twice: {twice}")
    for change in changes:
        change.disk.reconnect()
        require(change.make() and change.read(elsewhere) == change.data, f"{change.name} failed afterwards")
    trial.finish()


def nbd_flush_after_an_error(trial: Trial) -> None:
    """Changes time out while their pages wait to be sent, and the pages arrive once the network heals."""
    changes, elsewhere = start(trial, lease=30, timeout=1)

    def flush(change: Change) -> bytes | None:
        """What the disk holds, if a flush succeeds."""
        return change.read(elsewhere) if change.disk.flush() else None

    with ThreadPoolExecutor(len(changes)) as threads:
        require(not any(threads.map(Change.make, changes)), "a change got through")
        early = list(threads.map(flush, changes))
    trial.network.heal()
    flushed = [seen or wait_for("a flush", lambda: flush(change)) for change, seen in zip(changes, early)]
    # A read through the same gateway follows, on the same connections, whatever was waiting there.
    for change in changes:
        change.read(change.disk)
    time.sleep(0.5)
    late = [change.name for change, seen in zip(changes, flushed) if change.read(elsewhere) != seen]
    require(not late, f"these landed after a flush had succeeded: {late}")
    trial.finish()


def is_sending(trial: Trial) -> bool:
    sockets = subprocess.check_output([*trial.network.enter("h1"), "ss", "-Htn"], text=True)
    return any(int(line.split()[2]) >= PAGE for line in sockets.splitlines())


def kill_with_a_page_unsent(trial: Trial, writer: str) -> None:
    trial.pool.command("region", "create", "disk", "--size", "4KiB")
    old = serve_disk(trial, "h1", timeout=1, writer=writer)
    require(old.write(0, b"A" * PAGE), "nbdkit does not work")
    trial.network.hold_pages(["h1"])
    require(not old.write(0, OLD * PAGE), "the page got through")
    trial.pool["h1"].kill_process()
    require(is_sending(trial), "the kernel does not hold the page")


def kill_in_a_write(trial: Trial, writer: str) -> None:
    """The kernel goes on sending a killed nbdkit's page, after another machine's nbdkit has replaced it."""
    trial.start(Shape(servers=3, settings={"host_lease": "60s", "link_timeout": "30s"}))
    kill_with_a_page_unsent(trial, writer)
    new = serve_disk(trial, "h2", writer=writer)
    require(new.write(0, b"N" * PAGE) and new.flush(), "the successor cannot write")
    trial.network.heal()
    wait_for("the kernel to send the page", lambda: not is_sending(trial))
    require(new.read(0, PAGE) == b"N" * PAGE, "the killed nbdkit's write replaced a flushed one")
    trial.finish()


def nbd_killed_in_a_write(trial: Trial) -> None:
    """An nbdkit's last page arrives after its successor has flushed."""
    kill_in_a_write(trial, "")


def nbd_named_killed_in_a_write(trial: Trial) -> None:
    """The same for one of several writers, and a successor with its name."""
    kill_in_a_write(trial, "left")
