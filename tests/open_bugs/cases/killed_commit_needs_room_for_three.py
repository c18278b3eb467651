"""After a kill just before a save replaces the manifest, later saves need room for three checkpoints.

With --control it is killed at its first rename, while its files are drafts.
"""

import subprocess

from tests.open_bugs.harness.checks import CONTROL, require, said, sh, verdict
from tests.open_bugs.harness.pool import BINARY, SMALL, bare_pool

with bare_pool(*SMALL) as p:
    disk = p.folder / "disk"
    disk.mkdir()
    sh(f"mount -t tmpfs -o size=10M disk {disk}")
    p.run("region", "create", "r", "--size", "4MiB")
    p.put("r", 4 << 20)
    p.run("checkpoint", "r", disk)
    p.put("r", 4 << 20)
    kill = f"inject=/^rename:signal=KILL:when={1 if CONTROL else 4}"
    killed = subprocess.run(
        ["strace", "-o", "/dev/null", "-e", kill, BINARY, "checkpoint", "r", disk], env=p.environment()
    )
    require(killed.returncode == -9, "the save was not killed")
    p.put("r", 4 << 20)
    later = p.attempt("checkpoint", "r", disk)
    sh(f"umount {disk}")
verdict(later.returncode != 0, f"the next save: {said(later)}")
