"""The servers' --park-dir is an overlay on a disk that is in memory. With --control it is that disk."""

from tests.open_bugs.harness.checks import CONTROL, said, sh, verdict
from tests.open_bugs.harness.daemons import Local

sh(
    "cd /dev/shm && mkdir disk park && truncate -s 1G image && mkfs.ext4 -q image && mount -o loop image disk"
    " && cd disk && mkdir low up work"
    " && mount -t overlay -o lowerdir=low,upperdir=up,workdir=work overlay ../park"
)
p = Local()
p.servers(3, "--park-dir", "/dev/shm/disk/low" if CONTROL else "/dev/shm/park")
p.fill_for_bench("b", "8MiB")
done = p.attempt("stop")
verdict(done.returncode == 0, f"stop gave {said(done)}")
