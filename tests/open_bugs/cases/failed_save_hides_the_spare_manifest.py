"""A save gets EIO as it publishes, and the first manifest is then emptied. With --control it has no fault."""

import subprocess

from tests.open_bugs.harness.checks import CONTROL, said, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BINARY

p = Local()
p.servers(2)
p.run("region", "create", "r", "--size", "1MiB")
folder = p.folder / "saved"
p.run("checkpoint", "r", folder)
p.put("r", 1 << 20)
fault = [] if CONTROL else ["strace", "-o", "/dev/null", "--inject=/^rename:error=EIO:when=6"]
subprocess.run([*fault, BINARY, "checkpoint", "r", folder])
(folder / "pagepool-manifest").write_bytes(b"")
done = p.attempt("restore", folder, "back")
verdict(done.returncode != 0, f"restore gave {said(done)}")
