"""Two hosts run two virtual machines each, with no --zone, and one host is lost. --control gives zones.

A virtual machine is a boot id and a hostname. The setting is that of a pool which release 0.5.0 made.
"""

import signal
from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, judge, need, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BINARY

p = Local(require_zones=False)
for n in range(4):
    boot = p.folder / f"boot{n}"
    boot.write_text(Path("/proc/sys/kernel/random/uuid").read_text())
    enter = f'mount --bind {boot} /proc/sys/kernel/random/boot_id && hostname vm{n} && exec "$@"'
    words = f"server --name s{n} --memory 128MiB --shards 1 --listen 127.0.0.1:{7000 + 10 * n}".split()
    words += ["--zone", n // 2] * CONTROL
    p.launch(f"s{n}", ["unshare", "-mu", "sh", "-c", enter, "-", BINARY, *words])
p.need_up(4)
p.fill_for_bench("b", "64MiB")
if not within(10, p.is_well):
    verdict(False, "the check fails")
p.send(signal.SIGSTOP, "s2", "s3")
p.kill("s2", "s3")
for name in ("s2", "s3"):
    need("declaration", lambda: p.attempt("declare-dead", name, "--yes").returncode == 0)
within(10, lambda: p.status()["pages_unavailable"] == 0)
judge(p.status(), at_most={"pages_lost": 0})
