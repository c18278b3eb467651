"""Two partners return from a stop with old disks. The right ones are mounted, and the pool is stopped again.

With --control only those two are restarted, with no second stop.
"""

import shutil
import signal
import time

from tests.open_bugs.harness.checks import CONTROL, judge, need, sh, within
from tests.open_bugs.harness.daemons import Local

p = Local()
names, pair = ["s0", "s1", "s2", "s3"], ["s0", "s1"]
disk, old = p.folder / "disk", p.folder / "old"
disk.mkdir()
for n in range(4):
    p.server(n, "--park-dir", disk if n < 2 else p.folder)
p.need_up(4)
p.fill_for_bench("b", "32MiB")
need("sound pool", p.is_well)
p.run("stop")
shutil.copytree(disk, old)
p.run("stop", "--cancel")
need("sound pool", p.is_well)
p.fill_for_bench("b", "32MiB")
p.run("stop")
p.kill(*names, how=signal.SIGTERM)
sh(f"mount --bind {old} {disk}")
p.start_again(*names)
time.sleep(8)
sh(f"umount {disk}")
if not CONTROL:
    p.attempt("stop", "--yes")
p.kill(*(pair if CONTROL else names), how=signal.SIGTERM)
for name in pair:
    sh(f"rm -rf /dev/shm/pagepool-*-{name}")
p.start_again(*(pair if CONTROL else names))
within(12, p.is_well, 0.5)
judge(p.status(), at_most={"pages_unavailable": 0, "pages_lost": 0})
