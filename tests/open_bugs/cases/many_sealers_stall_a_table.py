"""400 tasks seal a table of 2 million keys together, with no fault. With --control, 8 do."""

import os
import subprocess

import numpy
import pagepool

from tests.open_bugs.harness.checks import CONTROL, require, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

SEALER = r"""
#include <cstdio>
#include <pagepool/hash_table.hpp>
int main() {
  const auto table = pagepool::HashTable::open("t", "numbers");
  std::puts("open");
  std::fflush(stdout);
  std::getchar();
  table.seal();
}
"""

p = Local()
p.servers(3, memory="1GiB")
compile_client(SEALER, p.folder / "sealer")
with pagepool.HashTable.create("t", input="numbers", writers=1).writer(0) as writer:
    for start in range(0, 2_000_000, 50_000):
        writer.add(numpy.arange(start, start + 50_000), position=start + 50_000)
    writer.finish()
barrier, release = os.pipe()
tasks = [
    subprocess.Popen([p.folder / "sealer"], stdin=barrier, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    for _ in range(8 if CONTROL else 400)
]
require(all(task.stdout.readline() for task in tasks), "a task could not open the table")
os.close(release)
within(30, lambda: all(task.poll() is not None for task in tasks), step=0.2)
sealed = [task.poll() for task in tasks].count(0)
verdict(sealed < len(tasks), f"{sealed} of {len(tasks)} tasks sealed the table within 30 s")
