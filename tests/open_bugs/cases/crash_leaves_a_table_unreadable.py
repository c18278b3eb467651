"""A nearly full pool loses a server, and heals. A table is then read. --control declares that one dead."""

import numpy
import pagepool

from tests.open_bugs.harness.checks import CONTROL, require, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.tasks import Task

READER = "import numpy; pagepool.HashTable.open('t', input='keys').look_up(numpy.arange(500_000))"

p = Local()
p.servers(4, memory="128MiB")
p.run("region", "create", "other", "--size", "136MiB")
writer = pagepool.HashTable.create("t", input="keys", writers=1).writer(0)
writer.add(numpy.arange(500_000), position=1)
writer.finish()
p.kill("s3")
p.need_repair()
if CONTROL:
    p.run("declare-dead", "s3", "--yes")
reader = Task(READER).process
has_ended = within(8, lambda: reader.poll() is not None)  # It gives `unavailable` only after a minute.
require(not reader.returncode, "the look-up failed")
verdict(not has_ended, f"every page has two replicas, and a look-up has ended within 8 s: {has_ended}")
