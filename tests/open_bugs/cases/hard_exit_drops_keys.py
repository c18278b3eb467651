"""A task that has not flushed ends by `_exit(0)`. With --control, by `exit(0)`."""

import subprocess
import sys

import pagepool

from tests.open_bugs.harness.checks import CONTROL, judge
from tests.open_bugs.harness.daemons import Local

TASK = """
import os, pagepool, sys
writer = pagepool.HashTable.create("t").writer(0)
writer.add(range(100), position=1)
"""

p = Local()
p.servers(2)
subprocess.run([sys.executable, "-c", TASK + ("sys.exit(0)" if CONTROL else "os._exit(0)")], check=True)
judge({"lost_keys": 100 - len(pagepool.HashTable.open("t").scan()[0])}, at_most={"lost_keys": 0})
