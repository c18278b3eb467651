"""400 tasks seal a table of 2 million keys together. With --control, 8 do."""

import os

import numpy
import pagepool

from tests.open_bugs.harness.checks import CONTROL, judge, need, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

SEALER = r"""
#include <cstdio>
#include <pagepool/hash_table.hpp>
int main() {
  const auto table = pagepool::HashTable::open("t", "keys");
  std::puts("open"), std::fflush(stdout), std::getchar();
  table.seal();
}
"""

p = Local()
p.servers(3, memory="1GiB")
compile_client(SEALER, p.folder / "sealer")
with pagepool.HashTable.create("t", input="keys", writers=1).writer(0) as writer:
    for start in range(0, 2_000_000, 50_000):
        writer.add(numpy.arange(start, start + 50_000), position=start + 50_000)
    writer.finish()
barrier, release = os.pipe()
tasks = [p.launch("sealer", [p.folder / "sealer"], stdin=barrier) for _ in range(8 if CONTROL else 400)]
need("sealers", lambda: p.log("sealer").count("open") == len(tasks))
os.close(release)
within(15, lambda: all(task.poll() is not None for task in tasks), 0.2)
judge({"not_done_in_15_s": sum(task.poll() != 0 for task in tasks)}, at_most={"not_done_in_15_s": 0})
