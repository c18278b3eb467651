"""After a stop, etcd goes back to a copy, and the servers start before their disks are mounted.

They are then restarted. With --control etcd does not go back.
"""

import time

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local

NAMES = ("s0", "s1")

p = Local()
disk, away = p.folder / "disk", p.folder / "away"
disk.mkdir()
p.servers(2, "--park-dir", disk)
p.copy_etcd()
p.fill_for_bench("b", "8MiB")
p.run("stop")
p.kill(*NAMES)
if CONTROL:
    p.kill("d0")
else:
    p.restore_etcd()
disk.rename(away)
disk.mkdir()
p.start_again("d0", *NAMES)
need("leader", lambda: p.terms() > 1)
time.sleep(3)
away.rename(disk)
for name in NAMES:  # Their memory stays.
    p.processes[name].kill()
    p.processes[name].wait()
p.start_again(*NAMES)
are_gone = within(5, lambda: not any(disk.glob("*.parked")))
regions = p.status()["regions"]
verdict(are_gone and not regions, f"the pool has {regions} regions, and the files are gone: {are_gone}")
