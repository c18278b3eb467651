"""Job alice/17's table is dropped, and job alice/18 makes one of that name. --control has dashes."""

from tests.open_bugs.harness.checks import CONTROL, require, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.tasks import Task

TASK = "print(status_of(lambda: pagepool.HashTable.create('t', input='reads', writers=2)))"


def create(number: int) -> str:
    return Task(TASK, PAGEPOOL_JOB=f"alice{'-' if CONTROL else '/'}{number}").hear()


p = Local()
p.servers(2)
require(create(17) == create(17) == "ok", "the first job made no table")
p.run("region", "drop", "t", "--yes")
status = create(18)
verdict(status != "ok", f"the next job got {status}")
