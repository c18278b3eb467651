"""Sealed regions: no write lands after the seal, and caches outlast servers but not a lease or a drop."""

import time

from tests.faults.harness.client import Client
from tests.faults.harness.pool import DIRECTORIES, REGION, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.faults.scenarios.agents import guest, name_of, start_agent

LEASE_SECONDS = 2
SMALL_CACHE_PAGES = 32


def statuses_from_now(client: Client, seconds: float, reads: bool = True) -> set[str]:
    since, mark = time.monotonic_ns(), client.mark()
    time.sleep(seconds)
    return {answer.status for answer in client.returns(mark)
            if answer.invoked > since and answer.operation.startswith("read") == reads}


def cached_reader(trial: Trial, machine: str) -> Client:
    """Reads page 0 and no other."""
    return trial.load(machine, "--hosts", 1, "--reads", 1, "--hot-share", 1, hot=[0])


def region_sealed_under_load(trial: Trial) -> None:
    """The seal comes in a drain, while a primary's writes wait for its backup."""
    pool = trial.start()
    writers = trial.usual_load()
    place = pool.locate(0)
    pool.command("drain", pool.spare_server(0), "--batch", "1")
    trial.allowed.add("sealed")
    pool[place["backup"]].pause()
    pool.command("region", "seal", REGION)
    pool[place["backup"]].resume()
    for writer in writers:
        statuses = statuses_from_now(writer, 0.3, reads=False)
        require("sealed" in statuses and not statuses & {"ok", "conflict"}, f"later writes got {statuses}")
    pool.await_health()

    reader = cached_reader(trial, "h4")
    primary = pool.locate(0)["primary"]
    mark = reader.mark()
    pool[primary].pause()
    pool.await_eviction(primary)
    pool[primary].resume()
    place = pool.locate(0)
    trial.network.cut(["h4"], [server for server in (place["primary"], place["backup"]) if server])
    time.sleep(1)
    require({answer.status for answer in reader.returns(mark)} == {"ok"}, "a failover emptied the cache")
    trial.network.heal()
    trial.stop(writers)
    trial.finish()


def cached_region_dropped(trial: Trial) -> None:
    """One reader loses its lease, one is fenced unheard, and one cannot hear of the drop."""
    pool = trial.start(Shape(settings={"host_lease": f"{LEASE_SECONDS}s"}))
    pool.command("region", "seal", REGION)
    trial.allowed |= {"lease_expired", "fenced", "no_region"}
    lapsing, fenced, deaf = (cached_reader(trial, machine) for machine in ("h1", "h2", "h3"))

    trial.network.cut(["h1"], pool.servers)
    require(statuses_from_now(lapsing, 0.3) == {"ok"}, "the reads did not come from the cache")
    time.sleep(LEASE_SECONDS)
    require(statuses_from_now(lapsing, 0.3) == {"lease_expired"}, "a cache was read past its lease")

    trial.network.isolate("h2")
    pool.command("fence", f"h{trial.clients.index(fenced) + 1}.0")
    require("ok" not in statuses_from_now(fenced, 0.3), "a fenced client read its cache")

    trial.network.cut(["h3"], DIRECTORIES)
    pool.command("region", "drop", REGION)
    require("ok" not in statuses_from_now(deaf, 0.5), "a dropped region was read from a cache")
    trial.network.heal()
    wait_for("no_region", lambda: statuses_from_now(deaf, 0.1) == {"no_region"})
    trial.stop([lapsing, fenced, deaf])


def sealed_reads_miss_the_cache(trial: Trial) -> None:
    """Between virtual machines they need no backup, and yet follow moves and failovers, and end at a drop."""
    pool = trial.start(Shape(stopping_clocks=True, settings={
        "read_lease": "0s", "silence": "30s", "link_timeout": "30s", "host_lease": f"{LEASE_SECONDS}s"}))
    (primary, backup), pages = max(pool.pages_by_pair().items(), key=lambda pair: len(pair[1]))
    start_agent(trial, "h2", options=("--cache", SMALL_CACHE_PAGES * 4096))
    reads = ("--reads", 1, "--rate", 1000, "--cache-bytes", SMALL_CACHE_PAGES * 4096)
    readers = [trial.load("h1", "--hosts", 1, *reads, hot=pages, stopping_clock=True),
               guest(trial, "h2", *reads, stopping_clock=True), guest(trial, "h2", *reads)]
    writer = trial.load("h3")
    trial.allowed |= {"sealed", "fenced", "no_region"}
    pool.command("region", "seal", REGION)
    trial.stop([writer])

    def await_misses(when: str) -> None:
        marks = {reader: reader.mark() for reader in readers}
        wait_for(f"more pages than a cache holds to be read {when}", lambda: all(
            len({call.page for call in reader.returns(mark) if call.answered} & set(pages))
            > 2 * SMALL_CACHE_PAGES for reader, mark in marks.items()))

    await_misses("after the seal")
    trial.network.cut([backup], [primary])
    await_misses("without their backup")
    place = pool.locate(pages[0])
    require((place["primary"], place["backup"]) == (primary, backup), "a failover let the reads through")
    trial.network.heal()

    pool.command("drain", primary, "--batch", "1")
    pool[backup].kill()
    pool.await_drain(primary)
    trial.settle()
    trial.sweep()

    direct, fenced, neighbour = readers
    pool.command("fence", name_of(trial, fenced))
    require("ok" not in statuses_from_now(fenced, 0.3), "a fenced guest was served")
    trial.await_service([direct, neighbour])
    trial.network.cut(["h1"], DIRECTORIES)
    pool.command("region", "drop", REGION)
    pool.command("region", "create", REGION, "--size", f"{pool.shape.pages * 4}KiB")
    for reader in (direct, neighbour):
        require("ok" not in statuses_from_now(reader, 0.3), "a dropped region was read")
    trial.network.heal()
    trial.stop(readers)
