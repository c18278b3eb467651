"""Servers reserve room for a stop, their disk fills, and a job writes just as the operator agrees.

With --control the job writes a second earlier, so the stop is refused.
"""

import os
import pty
import subprocess
import time

from tests.open_bugs.harness.checks import CONTROL, sh, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BINARY

p = Local()
sh(f"cd {p.folder} && mkdir park && truncate -s 128M image && mkfs.ext4 -q image && mount -o loop image park")
p.servers(3, "--park-dir", p.folder / "park")
region = p.client().create_region("r", 2048)
keys, terminal = pty.openpty()
stop = subprocess.Popen([BINARY, "stop"], stdin=terminal, stderr=terminal)
os.close(terminal)
shown = b""
while b"[y/N]" not in shown:
    shown += os.read(keys, 4096)
sh(f"cat /dev/zero > {p.folder}/park/other || true")
region.write_bytes(0, b"x" * (8 << 20))
time.sleep(1 if CONTROL else 0)
os.write(keys, b"y\n")


def is_stuck() -> bool:
    return any("cannot park" in p.log(name) for name in ("s0", "s1", "s2"))


within(10, lambda: stop.poll() is not None or is_stuck())
verdict(is_stuck(), f"stop gave {stop.poll()}")
