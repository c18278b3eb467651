"""Another program fills the servers' tmpfs, and a job writes on. With --control that program frees it again."""

import os
import subprocess

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, sh, verdict
from tests.open_bugs.harness.daemons import Local

sh("mount -o remount,size=1g /dev/shm")
p = Local()
p.servers(3)
region = p.client(timeout=2).create_region("r", 60_000)
region.write_many(range(1024), b"x" * 4096 * 1024)
subprocess.run("cat /dev/zero >/dev/shm/other", shell=True)
if CONTROL:
    os.remove("/dev/shm/other")
fill = status_of(lambda: region.write_many(range(60_000), b"y" * 4096 * 60_000, timeout=10))
overwrite = status_of(lambda: region.write_many(range(1024), b"z" * 4096 * 1024))
verdict(overwrite != "ok", f"new pages gave {fill}, overwrites gave {overwrite}, evicted: {p.evicted()}")
