"""Another program fills the servers' tmpfs, and a job writes on. With --control it is freed again."""

import os
import subprocess

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, sh, verdict
from tests.open_bugs.harness.daemons import Local

sh("mount -o remount,size=1g /dev/shm")
p = Local()
p.servers(3)
region = p.client(timeout=2).create_region("r", 60_000)
region.write_many(range(0, 60_000, 60), b"x" * 4096 * 1000)
subprocess.run("cat /dev/zero >/dev/shm/other", shell=True)
if CONTROL:
    os.remove("/dev/shm/other")
for first in range(0, 60_000, 1000):
    fill = status_of(lambda: region.write_many(range(first, first + 1000), b"y" * 4096 * 1000))
    if fill != "ok":
        break
overwrite = status_of(lambda: region.write_many(range(0, 60_000, 60), b"z" * 4096 * 1000))
verdict(overwrite != "ok", f"new pages gave {fill}, overwrites gave {overwrite}, evicted: {p.evicted()}")
