"""Two sparse regions of 255 TiB make a table of 522,000 runs, a quarter of the documented limit. Then the
leading directory hands over on SIGTERM. The pool must settle under the next one. --control leaves the
leader alone.
"""

import os
import re
import signal
import time
from pathlib import Path

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.pool import fetch


SHARDS = int(os.environ.get("SHARDS", 2))
p = Site(3)
for i in range(4):
    p.server(i, "--overcommit", "--http", f"10.9.0.{10 + i}:7090", shards=SHARDS)
p.need_up(4)

client = p.client(directory_timeout=40)
small = client.create_region("small", 256)
small.write_many(range(256), b"x" * 4096 * 256, timeout=5)
for k in range(2):
    client.create_region(f"sparse{k}", 255 << 28)
need("settled pool", lambda: p.attempt("status", "--check").returncode == 0, 15)
time.sleep(3)
print("runs in the table:", p.status()["table_runs"])

if not CONTROL:
    p.kill(p.status()["leader"], how=signal.SIGTERM)
time.sleep(2)
settled = within(25, lambda: p.attempt("status", "--check").returncode == 0)


def cpu(name):
    return sum(map(int, Path(f"/proc/{p.processes[name].pid}/stat").read_text().split()[13:15])) / 100


running = [name for name in ("d0", "d1", "d2", "s0", "s1", "s2", "s3") if p.runs(name)]
before, started, failed, reads = {name: cpu(name) for name in running}, time.monotonic(), 0, 0
while time.monotonic() < started + 4:
    reads += 1
    try:
        small.read(reads % 256, bytearray(4096))
    except pagepool.Error:
        failed += 1
    time.sleep(0.01)
print(
    "cores in use:",
    {name: round((cpu(name) - before[name]) / (time.monotonic() - started), 1) for name in running},
)
print(f"reads of a small region that failed: {failed} of {reads}")
metrics = fetch("http://10.9.0.10:7090/metrics")
print(
    "times that s0's shards left the directory:", re.findall(r'node_left_silent_directory"} (\d+)', metrics)
)
print("terms:", sum(p.log(f"d{i}").count("leading from") for i in range(3)))
dropped = p.attempt("region", "drop", "small")
print((dropped.stdout + dropped.stderr).strip())
verdict(
    not settled,
    "the pool is settled" if settled else "no server is confirmed 25 s after the change of leader",
)
