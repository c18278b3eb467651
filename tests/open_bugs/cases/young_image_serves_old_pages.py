"""A backup's machine goes back by one write, and the primary's process is killed. --control: none goes back.

The heartbeats are slow, so that the snapshot misses none.
"""

import os
import signal
import time
from pathlib import Path

from tests.faults.harness.image import Image
from tests.open_bugs.harness.calls import fill, survey
from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Site


def pause(name: str) -> Path:
    time.sleep(0.02)
    p.signal(name, signal.SIGSTOP)
    os.waitpid(p.pid(name), os.WUNTRACED)
    return Path(f"/proc/{p.pid(name)}")


p = Site(heartbeat="1s", silence="4s")
for n in range(3):
    p.server(n, memory="16MiB")
p.need_up(3)
region = p.client(timeout=20).create_region("r", 1)
for _ in range(4):
    need("sound pool", lambda: p.is_well() and not p.status()["moves_in_flight"])
    fill(region, "old")
    primary, backup = p.holders(0)
    image = Image(pause(backup))
    p.signal(backup, signal.SIGCONT)
    fill(region, "new")
    pause(backup)
    if image.fits() and not CONTROL:
        image.put_back()
    p.crash(primary)
    p.signal(backup, signal.SIGCONT)
    time.sleep(0.5)
    p.start_again(primary)
    if "old" in (found := survey(region)):
        break
verdict("old" in found, f"the page was written as 'new', and reads as {found}")
