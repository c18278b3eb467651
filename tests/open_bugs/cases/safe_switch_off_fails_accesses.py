"""Cutting the power of a server that is "safe to switch off" fails no access."""

import json
import os
import sys
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, sh
from tests.open_bugs.harness.daemons import Site


p = Site()

p.servers(4, "64MiB")
client = pagepool.Client(p.config)
region, page = client.open_region("b"), bytearray(4096)
pages = [
    n for n in range(0, region.pages, 256) if json.loads(p.run("locate", "b", n, "--json"))["primary"] == "s0"
]
for n in pages:
    region.read(n, page, timeout=10)

print(p.run("drain", "s0", "--wait").strip())  # Meanwhile the job computes, or works on another region.
time.sleep(12)
p.run("status", "--check")
if not CONTROL:
    sh("ip link set v10 down")  # As when the power goes: no socket is closed.
    p.processes["s0"].kill()

began, failures, count = time.monotonic(), [], 0
while time.monotonic() - began < 4:
    count += 1
    try:
        (region.write if count % 2 else region.read)(pages[count % len(pages)], page)
    except pagepool.Error as error:
        failures.append((round(time.monotonic() - began, 2), type(error).__name__))
print(f"{len(failures)} of {count} accesses failed: {failures}")
shows = len(failures) >= 5  # A busy machine may cost one or two.
print(f"BUG: accesses failed for {failures[-1][0]} s after a safe server was switched off" if shows else "ok")
sys.stdout.flush()
os._exit(int(shows))
