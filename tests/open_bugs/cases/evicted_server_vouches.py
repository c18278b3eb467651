"""P4: a client that is cut off past its lease gets refusals until its program renews.

A rack with server s0 and a task is cut off for 15 s. s0 is evicted. The task began a write as the cut
began, with a timeout of a minute. After 10 s a successor writes that page. The rack comes back, to the
directory 4 s later than to the servers. With --control the task is cut off from s0 too.
"""

import os
import subprocess
import sys
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, require, sh, verdict
from tests.open_bugs.harness.daemons import Site

TASK = """
import sys, pagepool
region = pagepool.Client(name="task", timeout=60).open_region("r")
print(flush=True)
sys.stdin.readline()
try:
    region.write(0, b"o" * 4096)
    print("ok")
except pagepool.Error as error:
    print(error.status)
"""


def block(machine, peers):
    rules = "".join(
        f"; add rule ip t i ip saddr 10.9.0.{n} drop; add rule ip t o ip daddr 10.9.0.{n} drop" for n in peers
    )
    chains = "; ".join(
        f"add chain ip t {hook[0]} {{ type filter hook {hook} priority 0; }}" for hook in ("input", "output")
    )
    sh(" ".join(p.machine(machine)) + f" nft 'flush ruleset; add table ip t; {chains}{rules}'")


p = Site()
for i in range(4):
    p.server(i)
p.need_up(4)
successor = pagepool.Client(p.config, timeout=5)
region = successor.create_region("r", 4096)
task = subprocess.Popen(
    [*p.machine(30), sys.executable, "-c", TASK], stdin=subprocess.PIPE, stdout=subprocess.PIPE
)
task.stdout.readline()
rest = [1, 2, 11, 12, 13]
block(10, rest), block(30, rest + [10] * CONTROL)
os.write(task.stdin.fileno(), b"\n")
time.sleep(10)
require(p.evicted() == ["s0"], f"evicted: {p.evicted()}")
print(p.run("hosts"))
region.write(0, b"n" * 4096)
time.sleep(5 + time.time() % 1)
block(10, [2]), block(30, [2])
time.sleep(4)
block(10, []), block(30, [])
said = task.stdout.readline().decode().strip()
region.read(0, page := bytearray(4096))
verdict(
    page[:1] != b"n", f"after a cut of 15 s the task's write gives {said}, and the page has {bytes(page[:1])}"
)
