"""What a stopped pool of an earlier release has stored must open whole: its pages, tables and checkpoints."""

import subprocess
import sys
from pathlib import Path

from tests.faults.harness.pool import DIRECTORIES, REGION, Json, Pool, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import PATIENCE, require, wait_for
from tests.upgrade.builds import LIBRARY, RELEASE_0_6_0
from tests.upgrade.programs import start_from, use
from tests.upgrade.rolling import raise_level

ETCD = [f"etcd-{name}" for name in DIRECTORIES]
OLD_STORE = Shape(servers=4, settings={"snapshot_log_bytes": 1024})


def count(trial: Trial, writers: int) -> None:
    done = subprocess.run([sys.executable, Path(__file__).with_name("counts.py"), trial.site.build / LIBRARY,
                           str(writers)], stderr=subprocess.PIPE, text=True, timeout=PATIENCE)
    require(done.returncode == 0, f"the hash table is not whole: {done.stderr.strip()}")


def bytes_of(pool: Pool, region: str) -> bytes:
    file = pool.site.folder / "region"
    pool.command("get", region, str(file))
    return file.read_bytes()


def save(pool: Pool) -> bytes:
    pool.command("checkpoint", REGION, str(pool.site.folder / "saved"))
    saved = bytes_of(pool, REGION)
    require(any(saved), "the region is empty")
    return saved


def require_restored(pool: Pool, saved: bytes) -> None:
    pool.command("restore", str(pool.site.folder / "saved"), "restored")
    require(bytes_of(pool, "restored") == saved, "the checkpoint's bytes differ")


def fill(trial: Trial) -> bytes:
    trial.start(Shape(memory=("128MiB",) * 5, server_options=("--park-dir", str(trial.site.folder))))
    trial.stop(trial.usual_load())
    count(trial, 1)
    return save(trial.pool)


def kill_all_processes(pool: Pool) -> None:
    for name in [*DIRECTORIES, *ETCD, *pool.servers]:
        pool[name].kill_process()


def start_all_from(trial: Trial, new: Path) -> None:
    use(trial, new)
    for name in [*ETCD, *DIRECTORIES, *trial.pool.servers]:
        start_from(trial.pool[name], new)
    trial.pool.await_health()


def require_whole(trial: Trial, new: Path, saved: bytes) -> None:
    """The table takes a new writer before the level is raised, and after."""
    pool = trial.pool
    knew_of_zones = trial.site.build.name.startswith(RELEASE_0_6_0)
    start_all_from(trial, new)
    require(bytes_of(pool, REGION) == saved, "the region's bytes differ")
    require_restored(pool, saved)
    count(trial, 2)
    raise_level(trial)
    require(pool.command("settings")["settings"]["require_zones"] == knew_of_zones,
            "the upgrade has changed whether the pool requires zones")
    count(trial, 3)
    trial.usual_load()
    trial.finish()


def parked_files_open(trial: Trial, new: Path) -> None:
    """After `pagepool stop` and a power cut."""
    saved = fill(trial)
    pool = trial.pool
    require(sorted(pool.command("stop")["stop"]["parked"]) == pool.servers, "a server has not parked")
    for name in [*pool.servers, *DIRECTORIES, *ETCD]:
        pool[name].kill()
    require_whole(trial, new, saved)
    wait_for("the disks to be freed", lambda: not list(trial.site.folder.glob("*.parked")))


def memory_files_open(trial: Trial, new: Path) -> None:
    """After every process was killed, and the machines stayed on."""
    saved = fill(trial)
    kill_all_processes(trial.pool)
    require_whole(trial, new, saved)


def old_store_opens(trial: Trial, new: Path) -> None:
    trial.start(OLD_STORE)
    require_same_table(trial, new)


def require_same_table(trial: Trial, new: Path) -> None:
    """The servers are paused, so nothing but the store can tell the new directories what the table was."""
    pool = trial.pool
    pool.command("region", "create", "dropped", "--size", "1MiB")
    pool.command("region", "drop", "dropped")
    pool.command("drain", "s0", "--wait", "--batch", "64")
    pool.command("move", REGION, "5", "--to", next(name for name in pool.servers[1:]
                                                   if name != pool.locate(5)["backup"]))
    pool.command("region", "create", "later", "--size", "1MiB")

    def table() -> Json:
        status = pool.status()
        kept = ("name", "zone", "address", "shards", "copies", "primaries", "capacity_pages")
        # 0.1.0 lists neither seals nor expiries, and none of its regions has one.
        listed = [{"sealed": False, "expires_in_s": None, **each}
                  for each in pool.command("region", "list")["regions"]]
        facts = ("id", "name", "pages", "bytes", "sealed", "expires_in_s")
        return {"regions": [[region[key] for key in facts] for region in listed],
                "runs": pool.pages_by_pair(),
                "epoch": pool.locate(5)["epoch"],
                "rebalancing": status["rebalance"]["enabled"],
                "draining": [server["name"] for server in status["servers"] if server["drain"]],
                "servers": [[server[key] for key in kept] for server in status["servers"]]}

    before = table()
    before_level = pool.status().get("format", {"level": 1})["level"]
    for name in DIRECTORIES:
        pool[name].kill()
    for name in pool.servers:
        pool[name].pause()
    use(trial, new)
    # The first start reads version 1 alone. The second reads it with version 2 behind it.
    for _ in range(2):
        for name in DIRECTORIES:
            pool[name].kill()
        for name in DIRECTORIES:
            start_from(pool[name], new)
        after = table()
        require(after == before, f"the table was {before} and is {after}")
    require(pool.status()["format"]["level"] > before_level, "the format level was not raised")


def store_and_checkpoint_open(trial: Trial, new: Path) -> None:
    """Before 0.4.0 a server's pages ended with its process, so new servers take the checkpoint."""
    pool = trial.start(OLD_STORE)
    saved = save(pool)
    require_same_table(trial, new)
    for name in list(pool.servers):
        pool[name].kill()
    fresh = [pool.add_server() for _ in range(2)]
    wait_for("the new servers to join", lambda: all(pool.state_of(name) == "up" for name in fresh))
    require_restored(pool, saved)
