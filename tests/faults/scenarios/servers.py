"""Deposed primaries, and failures of one server after another."""

import os
import random
import time
from collections.abc import Callable
from functools import partial

from tests.faults.harness.pool import DIRECTORIES, REGION, Pool, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for


def first_pair(pool: Pool) -> tuple[str, str, set[int]]:
    """Page 0's primary and backup, and all pages that have both copies on those two."""
    pairs = pool.pages_by_pair()
    primary, backup = next(iter(pairs))
    return primary, backup, {*pairs[primary, backup], *pairs.get((backup, primary), [])}


def depose_beside_a_reader(trial: Trial, pause: bool, pause_reader: bool = False,
                           seconds: float = 0.2) -> None:
    """Page 0's primary is cut off with a client that reads there, while another writes at its successor."""
    pool = trial.pool
    primary = pool.locate(0)["primary"]
    writer = trial.load("h1", hot=[0])
    if not pause_reader:
        # The best case for a lease: the reader shares the backup's clock, and cannot read through it.
        backup = pool.locate(0)["backup"]
        os.environ["SHARED_CLOCK"] = trial.network.path_of(backup)
        trial.network.cut(["h9"], [backup])
    reader = trial.load("h9", "--reads", 1, "--hot-share", 1, "--rate", 500, hot=[0],
                        stopping_clock=True)
    os.environ.pop("SHARED_CLOCK", None)
    paused = [reader.process] * pause_reader + [pool[primary]] * pause
    for process in paused:
        process.pause()
    trial.network.isolate(primary, "h9")
    pool.await_eviction(primary)
    time.sleep(seconds)
    for process in reversed(paused):
        process.resume()
    time.sleep(0.5)
    trial.network.heal()
    trial.settle()
    trial.stop([writer, reader])


def primary_cut_off_with_a_reader(trial: Trial) -> None:
    trial.start()
    depose_beside_a_reader(trial, pause=False)
    trial.finish()


def primary_paused(trial: Trial, stopping_clocks: bool) -> None:
    """It wakes to reads on the reader's old link, and the last time on a new one. Each wake tests the
    lease only if the primary gets a processor before its own clock ends it, so there are several."""
    trial.start(Shape(stopping_clocks=stopping_clocks))
    for seconds in (0.2, 0.3, 2):
        depose_beside_a_reader(trial, pause=True, seconds=seconds)
    trial.finish()


def primary_and_reader_clocks_stop(trial: Trial) -> None:
    """No clock is left to tell that a lease is over, so none may be trusted."""
    trial.start(Shape(stopping_clocks=True))
    trial.load("h2")
    depose_beside_a_reader(trial, pause=True, pause_reader=True)
    trial.finish()


def crashes_in_turn(trial: Trial) -> None:
    """Each crash comes as soon as the last is repaired, so every rebuilt copy is soon the only one."""
    pool = trial.start()
    trial.usual_load()
    for turn in range(12):
        server = pool[pool.fullest()]
        server.kill()
        if turn % 2 == 0:
            pool.await_health()
        server.start()
        trial.settle()
    trial.finish()


def every_process_killed(trial: Trial) -> None:
    """The servers' memory is all that is left, and each time the pool goes on from it."""
    pool = trial.start()
    trial.usual_load()
    for _ in range(3):
        for name in pool.servers:
            pool[name].pause()  # So that none outlives another.
        for name in pool.servers:
            pool[name].kill_process()
        for name in pool.servers:
            pool[name].start()
        trial.settle()
    trial.finish()


def crash_after_a_move(trial: Trial) -> None:
    pool = trial.start()
    trial.usual_load()
    for role in ("primary", "backup"):
        pool.command("move", REGION, "0", "--to", pool.spare_server(0))
        victim = pool[pool.locate(0)[role]]
        victim.kill()
        trial.settle()
        victim.start()
        trial.settle()
    trial.finish()


def no_backup_left(trial: Trial) -> None:
    """With one server left, reads go on and no write is acknowledged."""
    pool = trial.start(Shape(servers=2))
    client = trial.load("h1")
    pool["s0"].kill()
    pool.await_eviction("s0")
    since, mark = time.monotonic_ns(), client.mark()
    time.sleep(1.5)
    answered = {answer.operation for answer in client.returns(mark) if answer.invoked > since
                and answer.answered}
    require(answered == {"read", "read_range"}, f"with one copy, the calls answered were {answered}")
    pool["s0"].start()
    trial.settle()
    pool["s1"].kill()
    pool["s1"].start()
    trial.finish()


def require_exactly(trial: Trial, affected: set[int], status: str) -> None:
    """The affected pages, and no others, give `status`. The pool's own report agrees."""
    def reported() -> bool:
        report = trial.pool.status()
        return bool(report[f"pages_{status}"] == len(affected) and report[f"{status}_regions"] == [REGION])

    wait_for(f"status to show {len(affected)} pages {status}", reported)
    for page, answer in trial.sweep(timeout_ms=1000, all_ok=False).items():
        require(answer.status == (status if page in affected else "ok"), f"page {page} gave {answer.status}")


def pause_then_crash(trial: Trial) -> None:
    """The backup takes over and crashes during the fill. Its last writes are only on the unfinished copy."""
    pool = trial.start(Shape(pages=16384))
    trial.usual_load("--rate", 500)
    primary, backup, _ = first_pair(pool)
    trial.network.limit([backup], megabits=40)
    pool[primary].pause()
    pool.await_eviction(primary)
    time.sleep(0.3)
    pool[backup].kill()
    pool[backup].start()
    wait_for("unavailable pages", lambda: int(pool.status()["pages_unavailable"]))
    time.sleep(1)
    trial.network.limit([backup])
    pool[primary].resume()
    trial.finish()


def crash_then_pause(trial: Trial) -> None:
    pool = trial.start()
    trial.usual_load()
    primary, backup, affected = first_pair(pool)
    pool[backup].pause()
    pool[primary].kill()
    pool[primary].start()
    require_exactly(trial, affected, "unavailable")
    pool[backup].resume()
    trial.finish()


def both_replicas_paused(trial: Trial) -> None:
    pool = trial.start()
    trial.usual_load()
    for order in (1, -1):
        pair = first_pair(pool)[:2]
        for name in pair:
            pool[name].pause()
        time.sleep(1.5)
        for name in pair[::order]:
            pool[name].resume()
            time.sleep(0.5)
        trial.settle()
    trial.finish()


def overlapping_faults(trial: Trial) -> None:
    """Pauses and cuts pile up, on a region that is mostly unwritten, faster than repairs can finish. With
    one crash among them, nothing may be lost."""
    pool = trial.start(Shape(pages=65536, written=False, settings={"move_slice_pages": 8}))
    trial.usual_load("--renew", "--rate", 1000)
    trial.allowed.add("lease_expired")
    pool.command("rebalance", "--on")
    for _ in range(4):
        trial.network.limit(pool.servers, megabits=100)
        drained = pool.fullest()
        pool.attempt("drain", drained)
        crash_step = random.randrange(12)
        for step in range(12):
            machine, *others = random.sample(pool.servers * 2 + DIRECTORIES, 4)
            process = pool[machine]
            if step == crash_step:
                process.kill()
                process.start()
            elif process.paused_at:
                process.resume()
            else:
                choices: list[Callable[[], None]] = [
                    process.pause, trial.network.heal, partial(trial.network.isolate, machine),
                    partial(trial.network.drop, [machine], others)]
                random.choice(choices)()
            time.sleep(random.uniform(0, 0.8))
        trial.network.heal()
        for process in pool.processes.values():
            if process.paused_at:
                process.resume()
        trial.settle()
        pool.attempt("drain", drained, "--cancel")
    trial.finish()


def two_crashes(trial: Trial, give_up: Callable[[str], object]) -> None:
    pool = trial.start()
    clients = trial.usual_load()
    primary, backup, affected = first_pair(pool)
    pool[backup].pause()
    pool[primary].kill()
    pool[backup].kill()
    require_exactly(trial, affected, "unavailable")
    give_up(primary)
    require_exactly(trial, affected, "unavailable")
    require(all(answer.status != "lost" for client in clients for answer in client.returns()),
            "pages were lost too soon")
    give_up(backup)
    trial.allowed.add("lost")
    require_exactly(trial, affected, "lost")

    marks = [client.mark() for client in clients]
    time.sleep(1)
    for client, mark in zip(clients, marks):
        late = list(client.returns(mark))
        require(not any(answer.answered for answer in late if answer.page in affected),
                "a lost page answered")
        require({answer.page for answer in late if answer.status == "lost"} <= affected,
                "a sound page was lost")
        require(any(answer.status == "lost" for answer in late), "a running client never heard of the loss")


def two_crashes_then_restart(trial: Trial) -> None:
    def start_empty_and_give_up(name: str) -> None:
        trial.pool[name].start()
        time.sleep(1)
        require(trial.pool.status()["pages_lost"] == 0, "an empty start lost pages")
        trial.pool.command("declare-dead", name, "--yes")

    two_crashes(trial, start_empty_and_give_up)


def two_crashes_then_declare_dead(trial: Trial) -> None:
    two_crashes(trial, lambda name: trial.pool.command("declare-dead", name, "--yes"))
