"""A save is killed once it has published, its first manifest goes missing, and it is run again.

With --control that manifest is emptied instead.
"""

import shutil
import subprocess

from tests.open_bugs.harness.checks import CONTROL, said, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BINARY

p = Local()
p.servers(2)
p.run("region", "create", "r", "--size", "1MiB")
folder = p.folder / "saved"
manifest = folder / "pagepool-manifest"
for step in range(1, 20):
    shutil.rmtree(folder, ignore_errors=True)
    p.run("checkpoint", "r", folder)
    first = manifest.read_text()
    p.put("r", 1 << 20)
    kill = f"--inject=/^rename:signal=KILL:when={step}"
    subprocess.run(["strace", "-o", "/dev/null", kill, BINARY, "checkpoint", "r", folder])
    if manifest.read_text() != first:
        break
manifest.write_bytes(b"") if CONTROL else manifest.unlink()
p.run("restore", folder, "before")
p.attempt("checkpoint", "r", folder)
done = p.attempt("restore", folder, "after")
verdict(done.returncode != 0, f"restore gave {said(done)}")
