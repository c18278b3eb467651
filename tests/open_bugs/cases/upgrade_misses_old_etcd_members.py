"""`upgrade` is run while the etcd member is of release 0.6.0. With --control the directory is too."""

import signal

from tests.open_bugs.harness.checks import CONTROL, need, said, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BINARY
from tests.upgrade.builds import RELEASE_0_6_0, folder_of

p = Local(release=folder_of(RELEASE_0_6_0) / "pagepool")
need("leader", p.terms)
if not CONTROL:
    p.release = BINARY
    p.kill("d0", how=signal.SIGTERM)
    p.start("d0", "directory", "--name", "d0")
    need("new leader", lambda: p.terms() > 1)
before = p.status()["format"]["level"]
done = p.attempt("upgrade")
verdict(p.status()["format"]["level"] > before, f"upgrade gave {said(done)}")
