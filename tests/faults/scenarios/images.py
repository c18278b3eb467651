"""A machine goes back to a snapshot in which its server or its directory was running."""

import re

from tests.faults.harness import etcd
from tests.faults.harness.image import Image
from tests.faults.harness.pool import DIRECTORIES, REGION, Shape
from tests.faults.harness.process import Process
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for


def image_from_before(trial: Trial, server: Process, sweeps: int) -> Image:
    """Leaves `server` paused, after every page has been written so often."""
    def attempt() -> Image | None:
        trial.pool.await_health()
        server.pause()
        image = Image(server.proc)
        server.resume()
        for _ in range(sweeps):
            trial.sweep(reads=0)
        server.pause()
        if image.fits():
            return image
        server.resume()
        return None

    return wait_for("an image that can be put back", attempt)


def await_leaving(server: Process) -> None:
    wait_for(f"{server.name} to leave", lambda: "gone back to an old image" in server.log_path.read_text())


def running_image_resumed(trial: Trial) -> None:
    """Every page has been written since. No directory answers, so only its partner can tell it."""
    # With a third server, the pauses could get it drained.
    pool = trial.start(Shape(servers=2, shards=1, memory=("16MiB",) * 2, pages=1024,
                             settings={"silence": "3s"}))
    server = pool["s0"]
    image = image_from_before(trial, server, sweeps=2)
    for name in DIRECTORIES:
        pool[name].pause()
    image.put_back()
    server.resume()
    await_leaving(server)
    for name in DIRECTORIES:
        pool[name].resume()
    trial.finish()


def young_image_resumed(trial: Trial) -> None:
    """A primary goes back by one write, and is read at once."""
    pool = trial.start(Shape(servers=2, shards=1, memory=("16MiB",) * 2, pages=1,
                             settings={"heartbeat": "1s", "silence": "4s"}))
    server = pool[pool.locate(0)["primary"]]
    image_from_before(trial, server, sweeps=1).put_back()
    server.resume()
    trial.sweep()
    await_leaving(server)
    trial.finish()


def leaders_image_resumed(trial: Trial) -> None:
    """Pages have moved and been written since. The image passes that index before it hears a server."""
    pool = trial.start(Shape(servers=3, shards=1, pages=1024, settings={"silence": "30s", "takeover": "10s"}))
    leader = pool[pool.status()["leader"]]
    for name in set(DIRECTORIES) - {leader.name}:
        pool[name].kill()
    client = trial.load("h1")

    def go_back() -> bool:
        leader.pause()
        image, keys = Image(leader.proc), etcd.read_keys(pool)
        leader.resume()
        spare = pool.spare_server(0)
        pool.command("move", REGION, "0", "--to", spare)
        wait_for("the move", lambda: str(pool.locate(0)["primary"]) == spare)
        trial.await_service([client])
        trial.network.drop(pool.servers, [leader.name])
        pool.status()  # So that it has read what was on its way.
        leader.pause()
        if fits := image.fits():
            etcd.put_back(pool, keys)
            image.put_back()
        else:
            trial.network.heal()
        leader.resume()
        return fits

    wait_for("an image that can be put back", go_back)
    for _ in range(10):
        pool.command("rebalance", "--on")
        pool.command("rebalance", "--off")
    leader.meant_to_run = False
    trial.network.heal()
    last_words = re.compile(r"seen change (\d+) .* among the (\d+) changes")
    lost = wait_for("the leader to halt", lambda: last_words.search(leader.log_path.read_text()))
    require(int(lost[1]) <= int(lost[2]), "the image had not caught up")
    trial.await_service([client])
    trial.stop([client])
