"""A pool is discarded and made again from the same files, while its clients and one of its servers run on."""

import shutil
import time

from tests.faults.harness.network import address_of
from tests.faults.harness.pool import DIRECTORIES, REGION, Pool, Shape
from tests.faults.harness.process import PAGE_SIZE, Process
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.faults.interfaces.disk import Disk
from tests.faults.scenarios.block_device import serve_disk

CAUSE = "made again"


def start_used(trial: Trial) -> Pool:
    """Lets no chance stop an old client: the next pool's servers get the same ids, and it retires no id as
    high as those of the clients that start from now on."""
    pool = trial.start(Shape(servers=3, shards=1, pages=256, written=False, settings={"host_lease": "2s"}))
    make_again(pool)
    trial.stop([trial.load("h2", "--hosts", 16)])
    return pool


def make_again(pool: Pool, survivor: str | None = None) -> None:
    """As docs/reference/operations.md says. The servers join in turn, so their ids are always the same."""
    names = [*(f"etcd-{name}" for name in DIRECTORIES), *DIRECTORIES, *pool.servers]
    processes = [pool[name] for name in names if name != survivor]
    for process in reversed(processes):
        process.kill()
    shutil.rmtree(pool.site.folder / "etcd")
    pool.servers = [name for name in pool.servers if name != survivor]
    for process in processes:
        process.start()
        if process.name in pool.servers:
            pool.await_health()
    pool.command("region", "create", REGION, "--size", f"{pool.shape.pages * 4}KiB")


def await_cause(process: Process) -> None:
    wait_for(f"{process.name} to name the cause", lambda: CAUSE in process.log_path.read_text())


def set_aside(trial: Trial) -> None:
    """The record of the old pool must not be judged together with the new one's."""
    for client in trial.clients:
        client.history = client.history.rename(client.history.with_suffix(".old.history"))
    trial.clients = []


def pool_made_again(trial: Trial) -> None:
    """A program that renews whenever it must gets `fenced`, and writes nothing to the new region."""
    pool = start_used(trial)
    renewer = trial.load("h1", "--renew")
    renewer.process.pause()
    set_aside(trial)
    make_again(pool)
    trial.sweep(reads=0)
    before = trial.sweep()
    since, mark = time.monotonic_ns(), renewer.mark()
    renewer.process.resume()

    def statuses() -> set[str]:
        return {answer.status for answer in renewer.returns(mark) if answer.invoked > since}

    wait_for("the old client's verdict", lambda: statuses() & {"ok", "fenced"})
    require("ok" not in statuses(), "the new pool served the old client")
    await_cause(renewer.process)
    trial.stop([renewer])
    require(not statuses() & {"ok", "conflict"}, "the new pool served the old client after refusing it")
    require(all(answer.version == before[page].version for page, answer in trial.sweep().items()),
            "the old client wrote to the new pool")


def require_errors(disk: Disk) -> None:
    for offset in range(0, 8 * PAGE_SIZE, PAGE_SIZE):
        require(disk.read(offset, PAGE_SIZE) is None, "a read reached another region")
        require(not disk.write(offset, b"U" * PAGE_SIZE), "a write reached another region")


def pool_made_again_under_nbdkit(trial: Trial) -> None:
    """nbdkit gives errors once its region has gone, whether the region or the whole pool was made again."""
    pool = start_used(trial)

    def serve_new_disk(gateway: str) -> Disk:
        pool.command("region", "create", "disk", "--size", "256KiB")
        disk = serve_disk(trial, gateway, timeout=5)
        require(disk.write(0, b"A" * PAGE_SIZE), "nbdkit does not work")
        return disk

    discarded = serve_new_disk("h5")
    set_aside(trial)
    make_again(pool)
    dropped = serve_new_disk("h6")
    require_errors(discarded)
    await_cause(pool["h5"])

    pool.command("region", "drop", "disk")
    current = serve_new_disk("h7")
    require_errors(dropped)
    require(current.read(0, PAGE_SIZE) == b"A" * PAGE_SIZE, "an old nbdkit wrote to the new region")
    trial.sweep()


def old_server_beside_a_new_pool(trial: Trial) -> None:
    """It neither joins nor halts the pool. Nor does a command that was waiting act on the new one."""
    pool = trial.start(Shape(servers=4))
    survivor = pool["s3"]
    pool.command("drain", "s0", "--rate", "1MB/s")
    pool.command("drain", "s0", "--pause")
    waiting = pool.launch("waiting", "h1", trial.site.program, "drain", "s0", "--wait")
    wait_for("the command to wait", lambda: "s0" in waiting.log_path.read_text())
    for process in (survivor, waiting):
        process.pause()
    set_aside(trial)
    make_again(pool, survivor.name)
    trial.sweep(reads=0)
    trial.usual_load()
    pool.command("drain", "s0", "--wait")
    waiting.meant_to_run = False
    for process in (survivor, waiting):
        process.resume()
        await_cause(process)
    require(waiting.finish(terminate=False) == 1, "the old command took the new pool's word")

    pool.launch("namesake", "s3", trial.site.program, "server", "--name", "s3", "--zone", "s3", "--listen",
                f"{address_of('s3')}:7200", "--memory", "512MiB")
    pool.servers.append("s3")
    pool.await_health()
    survivor.child.terminate()
    wait_for("the old server's answer to SIGTERM", lambda: "still serving" in survivor.log_path.read_text())
    require(pool.state_of("s3") == "up", "the old server drained its namesake")
    trial.finish()
