"""The servers' --park-dir is on a disk in memory. As with a virtual disk, /sys does not say so.

With --control it does.
"""

from tests.open_bugs.harness.checks import CONTROL, said, sh, verdict
from tests.open_bugs.harness.daemons import Local

sh("cd /dev/shm && mkdir park && truncate -s 1G image && mkfs.ext4 -q image && mount -o loop image park")
if not CONTROL:
    sh("mount -t tmpfs hidden /sys/dev/block")
p = Local()
p.servers(3, "--park-dir", "/dev/shm/park")
p.fill_for_bench("b", "8MiB")
done = p.attempt("stop")
verdict(done.returncode == 0, f"stop gave {said(done)}")
