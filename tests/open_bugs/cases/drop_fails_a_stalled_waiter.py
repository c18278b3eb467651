"""A task is held up after it has come to the last barrier, and the other passes it and drops the table."""

import subprocess
import sys

import pagepool
from tests.open_bugs.harness.checks import verdict
from tests.open_bugs.harness.daemons import Local

WAITER = """
import pagepool
writer = pagepool.HashTable.create("t", input="none", writers=2).writer(1)
try:
    writer.barrier(1, timeout=0.001)
except pagepool.Retry:
    print("arrived", flush=True)
input()
try:
    writer.barrier(1)
    print("ok")
except pagepool.Error as error:
    print(error.status)
"""

Local().servers(2, memory="256MiB")
waiter = subprocess.Popen([sys.executable, "-c", WAITER], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True)
waiter.stdout.readline()
table = pagepool.HashTable.create("t", input="none", writers=2)
table.writer(0).barrier(1)
table.drop()
outcome = waiter.communicate("\n")[0].strip()
verdict(outcome == "no_region", f"the task that had arrived got {outcome}")
