"""A program saves over a colleague's checkpoint, in their group's folder. With --control, over its own."""

import subprocess
import sys

from tests.open_bugs.harness.checks import CONTROL, sh, verdict
from tests.open_bugs.harness.daemons import Local

SAVE = """
import os, pagepool, sys
client = pagepool.Client(timeout=10)
os.umask(0o022), os.setgid(60000), os.setuid(int(sys.argv[2]))
client.checkpoint("r", sys.argv[1])
"""

p = Local()
p.servers(2)
p.folder.chmod(0o755)
saved = p.folder / "saved"
sh(f"install -d -g 60000 -m 2775 {saved}")
p.run("region", "create", "r", "--size", "1MiB")
for user in ("60002" if CONTROL else "60001", "60002"):
    p.put("r", 1 << 20)
    warning = subprocess.check_output([sys.executable, "-Bc", SAVE, saved, user], stderr=subprocess.STDOUT)
kept = len({file.parent for file in saved.glob("**/*.pages")})
verdict(kept > 1 and not warning, f"the folder keeps {kept} checkpoints")
