"""Both servers go back to snapshots, while the leader runs. With --control none goes back."""

import os
import signal
import time
from pathlib import Path

from tests.faults.harness.image import Image
from tests.open_bugs.harness.calls import fill, status_of, survey
from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Site

NAMES = ("s0", "s1")


def pause_both() -> list[Path]:
    for name in NAMES:
        p.signal(name, signal.SIGSTOP)
        os.waitpid(p.pid(name), os.WUNTRACED)
    return [Path(f"/proc/{p.pid(name)}") for name in NAMES]


p = Site(heartbeat="500ms", silence="2s", host_lease="30s")
for n in range(2):
    p.server(n, memory="16MiB")
p.need_up(2)
client = p.client(timeout=0.5)
region = client.create_region("r", 8)
for _ in range(4):
    need("sound pool", lambda: p.is_well() and not p.status()["moves_in_flight"])
    fill(region, "old")
    time.sleep(0.1)
    images = [Image(paused) for paused in pause_both()]
    p.send(signal.SIGCONT, *NAMES)
    fill(region, "new")
    time.sleep(2)
    pause_both()
    if fits := all(image.fits() for image in images):
        for image in [] if CONTROL else images:
            image.put_back()
    p.send(signal.SIGCONT, *NAMES)
    if fits:
        break
time.sleep(3)
status_of(client.renew)
found = survey(region)
verdict("old" in found, f"every page was written as 'new', and they read as {found}")
