"""More load than the servers can carry. Slow links set the limit, whatever the machine's speed."""

import random
import time
from collections import Counter

from tests.faults.harness.bench import Bench, fill_scratch
from tests.faults.harness.pool import Pool, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import log, require, wait_for
from tests.faults.scenarios.agents import start_agent

MEGABITS = 20  # About 600 pages a second.
CROWD = 200
PORT_MEGABITS = 100
# A page with its message takes 4,200 bytes, and 1,448 of each 1,514 on the wire are TCP's payload.
PORT_PAGES = PORT_MEGABITS * 1e6 / 8 * 1448 / 1514 / 4200


def crash_under_overload(trial: Trial) -> None:
    """A server needs over three timeouts to answer one read from each client of the crowd. The repair must
    end all the same, with no other server evicted, and a patient program must not see a single failure."""
    pool = trial.start(Shape(servers=4, shards=1, pages=1024))
    patient = trial.load("h1", "--rate", 50, "--timeout-ms", 30_000)
    crowd = trial.record("h2", "--hosts", CROWD, "--rate", 6000, "--depth", 2048, "--reads", 0.9)
    wait_for("the crowd to start", lambda: any(call.answered for call in crowd.returns()))
    trial.network.limit(pool.servers, megabits=MEGABITS)
    limited = crowd.mark()
    wait_for("an overload", lambda: sum(not call.answered for call in crowd.returns(limited)) > 20 * CROWD)

    pool["s0"].kill()
    pool.await_eviction("s0")
    evicted = crowd.mark()
    pool.await_health()
    require(pool.status()["evictions"] == 1, "a server was evicted for being overloaded")
    trial.stop([crowd, patient])
    require(any(call.answered for call in crowd.returns(evicted)), "the crowd got nothing during the repair")
    statuses = Counter(call.status for call in patient.returns())
    require(statuses.keys() <= {"ok", "conflict"}, f"the patient program got {dict(statuses)}")
    trial.network.limit(pool.servers)
    trial.finish()


def start_behind_ports(trial: Trial, servers: int, machines: list[str], pages: int) -> Pool:
    trial.network.fill_queues([f"s{index}" for index in range(servers)] + machines)
    pool = trial.start(Shape(servers=servers, shards=1, pages=64))
    fill_scratch(pool, pages)
    trial.network.limit_ports(pool.servers, PORT_MEGABITS)
    return pool


def require_full_ports(trial: Trial, bench: Bench, possible: float) -> None:
    time.sleep(8)
    reports = bench.stop()
    # To the very end, since what was in flight is still served after the load is told to stop.
    length = time.monotonic() - min(report["started_s"] for report in reports)
    share = sum(report["completed"] for report in reports) / length / possible
    log(f"served {share:.0%} of what the ports can carry")
    require(trial.pool.status()["evictions"] == 0, "a server was evicted for being overloaded")
    require(share >= 0.9, f"only {share:.0%} of what the ports can carry was served")
    trial.finish()


def deep_writers_fill_the_ports(trial: Trial, head_start: float = 0) -> None:
    """Together they have four seconds of writes in flight. Each write enters two ports.
    With `head_start`, the links of two machines begin behind the queues that the first has made."""
    machines = ["h1", "h2", "h3"]
    pool = start_behind_ports(trial, 8, machines, 32_768)
    bench = Bench(pool, machines, "--hosts", 16, "--depth", 1024, "--reads", 0, "--timeout", "60s",
                  "--patience", "60s", head_start=head_start)
    require_full_ports(trial, bench, len(pool.servers) * PORT_PAGES / 2)


def guests_read(trial: Trial, pages: int, *options: object) -> None:
    """768 guests read, one call at a time. For one port to answer each would take over two timeouts."""
    machines = [f"h{index}" for index in range(1, 13)]
    pool = start_behind_ports(trial, 4, machines, pages)
    for machine in machines:
        start_agent(trial, machine)
    require_full_ports(trial, Bench(pool, machines, "--hosts", 64, "--reads", 1, *options), PORT_PAGES)


def guests_share_one_page(trial: Trial) -> None:
    guests_read(trial, 64, "--pages", 1)


def guests_fill_one_port(trial: Trial) -> None:
    """They read so many pages of one server that an agent can seldom share a read."""
    guests_read(trial, 8192, "--watch", "s0", "--focus", 1)


def copies_per_second(pool: Pool, victim: str) -> float:
    """What each survivor takes in, while the pool repairs the loss of `victim`."""
    pages = pool.server(victim)["pages_held"]
    pool[victim].kill()
    pool.await_eviction(victim)
    began = time.monotonic()
    pool.await_health()
    survivors = sum(pool[name].meant_to_run for name in pool.servers)
    return float(pages) / survivors / (time.monotonic() - began)


def repair_keeps_its_share(trial: Trial) -> None:
    """A server is lost from an idle pool, and then one of the other four under far too much load."""
    machines = ["h1", "h2", "h3"]
    pool = start_behind_ports(trial, 5, machines, 24_576)
    idle = copies_per_second(pool, "s0")
    bench = Bench(pool, machines, "--hosts", 64, "--depth", 256, "--patience", "60s")
    time.sleep(1)
    share = copies_per_second(pool, "s1") / idle
    bench.stop()
    log(f"an idle repair copied {idle:.0f} pages a second to each server, and this one {share:.0%} of that")
    require(pool.status()["evictions"] == 2, "a server was evicted for being overloaded")
    require(share >= 0.25, f"the repair got {share:.0%} of its idle rate")
    trial.finish()


def slow_accesses(pool: Pool, machines: list[str], timeout: str) -> float:
    """The share that take over 250 ms, tries again included. Every call meets the same pauses."""
    rate = 0.46 * len(pool.servers) * PORT_PAGES / len(machines)
    bench = Bench(pool, machines, "--hosts", 2, "--rate", rate, "--timeout", timeout)
    chance = random.Random(1)
    for count in range(100):
        server = pool[chance.choice(pool.servers)]
        server.pause()
        time.sleep(0.03 if count % 8 else 0.11)
        server.resume()
        time.sleep(0.01)
    waits = [pair for report in bench.stop() for part in report["slices"] for pair in part["all"]]
    return float(sum(count for wait_us, count in waits if wait_us > 250_000) / sum(pair[1] for pair in waits))


def guests_ride_out_pauses(trial: Trial) -> None:
    """At under half of the peak, servers stop one at a time: mostly for 30 ms, and now and then for 110."""
    machines = ["h1", "h2"]
    pool = start_behind_ports(trial, 6, machines, 16_384)
    for machine in machines:
        start_agent(trial, machine)
    patient, usual = (slow_accesses(pool, machines, timeout) for timeout in ("4s", "100ms"))
    found = f"{patient:.1%} of accesses were slow with a long timeout, and {usual:.1%} with the default"
    log(found)
    require(usual <= 2 * patient + 0.01, found)
    trial.finish()
