"""Two servers have stale folders from earlier ports. The pool is stopped, and started with no reboot.

With --control those folders were removed.
"""

import shutil
import signal
from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, judge, need, verdict, within
from tests.open_bugs.harness.daemons import Local

p = Local()
names = ["s0", "s1", "s2", "s3"]
p.servers(4, "--park-dir", p.folder, memory="128MiB")
p.fill_for_bench("b", "32MiB")
for n, name in enumerate(names[:2]):
    earlier, left = p.processes[name], next(Path("/dev/shm").glob(f"pagepool-*-{name}"))
    p.signal(name, signal.SIGSTOP)
    need("repair", lambda: name in p.evicted() and p.status()["pages_short_of_copies"] == 0)
    need("declaration", lambda: p.attempt("declare-dead", name).returncode == 0)
    words = f"server --name {name} --zone {name} --memory 128MiB --shards 1 --listen 127.0.0.1:{8500 + n}"
    p.start(name, *words.split(), "--park-dir", p.folder)
    p.need_up(4)
    earlier.kill()
    earlier.wait()
    if CONTROL:
        shutil.rmtree(left)
    need("sound pool", p.is_well)
p.run("region", "drop", "b")
p.fill_for_bench("b", "128MiB")
need("sound pool", p.is_well)

p.run("stop")
for _ in range(2):
    p.kill(*names, how=signal.SIGTERM)
    p.start_again(*names)
    if within(10, p.is_well, 0.5):
        verdict(False, "the pool is whole")
judge(p.status(), at_most={"pages_unavailable": 0, "pages_lost": 0})
