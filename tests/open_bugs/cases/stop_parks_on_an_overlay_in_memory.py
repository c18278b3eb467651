"""The servers' --park-dir is an overlay of a tmpfs. With --control it is that tmpfs itself."""

from tests.open_bugs.harness.checks import CONTROL, said, sh, verdict
from tests.open_bugs.harness.daemons import Local

sh(
    "cd /dev/shm && mkdir low up work park"
    " && mount -t overlay -o lowerdir=low,upperdir=up,workdir=work overlay park"
)
p = Local()
p.servers(3, "--park-dir", "/dev/shm/low" if CONTROL else "/dev/shm/park")
p.fill_for_bench("b", "8MiB")
done = p.attempt("stop")
verdict(done.returncode == 0, f"stop gave {said(done)}")
