"""In a stop, two servers start with an earlier --memory-dir. With --control their old folders are gone."""

import os
import signal

from tests.open_bugs.harness.checks import CONTROL, judge, need, verdict, within
from tests.open_bugs.harness.daemons import Local

p = Local()
names = ["s0", "s1", "s2", "s3"]
p.servers(4, "--park-dir", p.folder, memory="128MiB")
p.fill_for_bench("b", "32MiB")
os.mkdir("/dev/shm/new")
for n, name in enumerate(names[:2]):
    (p.kill if CONTROL else p.crash)(name)
    need("repair", lambda: name in p.evicted() and p.status()["pages_short_of_copies"] == 0)
    p.server(n, "--park-dir", p.folder, "--memory-dir", "/dev/shm/new", memory="128MiB")
    p.need_up(4)
p.run("region", "drop", "b")
p.fill_for_bench("b", "128MiB")
need("sound pool", p.is_well)

p.run("stop")
for folder in ("/dev/shm", "/dev/shm/new"):
    p.kill(*names, how=signal.SIGTERM)
    for n in range(4):
        p.server(n, "--park-dir", p.folder, "--memory-dir", folder, memory="128MiB")
    if within(8, p.is_well, 0.5):
        verdict(False, "the pool is whole")
judge(p.status(), at_most={"pages_unavailable": 0, "pages_lost": 0})
