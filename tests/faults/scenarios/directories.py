"""Outages of the directory and of etcd."""

import time

from tests.faults.harness.pool import DIRECTORIES, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require

MEMBERS = [f"etcd-{name}" for name in DIRECTORIES]


def directories_gone_for_a_minute(trial: Trial) -> None:
    pool = trial.start()
    clients = trial.usual_load()
    for name in DIRECTORIES + MEMBERS:
        pool[name].kill()
    marks = [client.mark() for client in clients]
    time.sleep(60)
    for client, mark in zip(clients, marks):
        answered = [answer.answered for answer in client.returns(mark)]
        require(sum(answered) > 0.99 * len(answered),
                f"only {sum(answered)} of {len(answered)} calls were answered")
    trial.await_service(clients)
    for name in DIRECTORIES + MEMBERS:
        pool[name].start()
    trial.settle()
    require(pool.status()["evictions"] == 0, "the outage got a server evicted")
    pool[pool.fullest()].kill()
    trial.finish()


def publish_held(trial: Trial) -> None:
    """etcd holds a move's commit until just past each timeout, and then lets it go."""
    pool = trial.start(Shape(settings={"move_slice_pages": 1}))
    trial.usual_load()
    for seconds in (0.15, 0.4, 0.7, 1.6, 2.2, 5.5):
        source = pool.fullest()
        pool.command("drain", source)
        pool.await_move("primary")
        for member in MEMBERS:
            pool[member].pause()
        time.sleep(seconds)
        for member in MEMBERS:
            pool[member].resume()
        pool.await_drain(source)
        pool.command("drain", source, "--cancel")
        trial.settle()
    trial.finish()


def directories_restarted_in_turn(trial: Trial) -> None:
    """The leader's whole machine crashes in the same moment as a server, during a drain."""
    pool = trial.start(Shape(settings={"move_slice_pages": 2}))
    trial.usual_load()
    for _ in range(3):
        source = pool.fullest()
        leader = pool.status()["leader"]
        pool.command("drain", source)
        victims = [pool[leader], pool[f"etcd-{leader}"], pool[pool.await_move("primary")["to"]]]
        for victim in victims:
            victim.kill()
        trial.settle()
        for victim in victims:
            victim.start()
        pool.await_drain(source)
        pool.command("drain", source, "--cancel")
        # The member rejoins etcd as a learner, and the next crash needs its vote.
        time.sleep(8)
    trial.finish()
