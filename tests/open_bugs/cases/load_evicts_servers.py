"""400 clients begin together to read mostly one server, at 20 Mbit/s. With --control ports have 1 Gbit/s."""

import subprocess
import time

from tests.open_bugs.harness.checks import CONTROL, need, require, verdict, within
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.pool import BINARY

LOAD = "bench --region b --filled --hosts 20 --depth 8 --reads 1 --watch s0 --focus 0.9 --duration 0 --gate"

p = Site()
p.servers(6, "128MiB")
p.run("rebalance", "--off")
p.limit_links("1gbit" if CONTROL else "20mbit")
p.part_cores()
words = [BINARY, *LOAD.split(), "--timeout", "60s", "--patience", "120s"]
tasks = [
    p.launch(f"task{n}", [*p.machine(200 + n % 3), *words, "--seed", n + 1], stdin=subprocess.PIPE, bufsize=0)
    for n in range(20)
]
need("clients", lambda: p.status()["hosts"] == 400)
for task in tasks:
    task.stdin.write(b"\n")  # They open the region.
time.sleep(3)
require(not p.evicted(), "a server was evicted before the load")
for task in tasks:
    task.stdin.write(b"\n")
verdict(within(4, p.evicted), f"evicted with no fault: {p.evictions()}")
