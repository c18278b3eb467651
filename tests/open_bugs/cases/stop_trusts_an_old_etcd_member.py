"""etcd's data lie in memory, and its member is of release 0.6.0. With --control that is of this release."""

import signal
import tempfile

from tests.open_bugs.harness.checks import CONTROL, need, said, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BINARY
from tests.upgrade.builds import RELEASE_0_6_0, folder_of

disk = tempfile.mkdtemp()
tempfile.tempdir = "/dev/shm"
p = Local(release=BINARY if CONTROL else folder_of(RELEASE_0_6_0) / "pagepool")
need("leader", p.terms)
p.release = BINARY
p.kill("d0", how=signal.SIGTERM)
p.start("d0", "directory", "--name", "d0")
p.servers(2, "--park-dir", disk)
p.fill_for_bench("b", "1MiB")
done = p.attempt("stop")
verdict(done.returncode == 0, f"stop gave {said(done)}")
