"""More load than the servers can carry. Slow links set the limit, whatever the machine's speed."""

from collections import Counter

from tests.faults.harness.pool import Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for

MEGABITS = 20  # About 600 pages a second.
CROWD = 200


def crash_under_overload(trial: Trial) -> None:
    """A server needs over three timeouts to answer one read from each host of the crowd. The repair must end
    all the same, with no other server evicted, and a patient program must not see a single failure."""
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
