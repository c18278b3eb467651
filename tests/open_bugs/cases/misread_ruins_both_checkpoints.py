"""A disk spoils the writes of a save's two manifests. strace is that disk. With --control it spoils one."""

import re
import shutil
import subprocess

from tests.open_bugs.harness.checks import CONTROL, said, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BINARY


def save(*fault):
    """Gives the numbers of the calls that wrote the manifests."""
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(first, folder)
    subprocess.run(["strace", "-y", "-o", trace, "--trace=write", *fault, BINARY, "checkpoint", "r", folder])
    writes = [line for line in trace.read_text().splitlines() if line.startswith("write")]
    return [n for n, line in enumerate(writes, 1) if re.match(r"write\(\d+<[^>]*pagepool-commit-", line)]


p = Local()
p.servers(3)
first, folder, trace = (p.folder / name for name in ("first", "saved", "trace"))
p.run("region", "create", "r", "--size", "3MiB")
p.put("r", 3 << 20)
p.run("checkpoint", "r", first)
p.put("r", 3 << 20)
calls = save()
for _ in range(20):  # The command also writes to an eventfd, so the numbers vary.
    if calls == (calls := save(f"--inject=write:poke_enter=@arg2=5a:when={calls[CONTROL]}..{calls[1]}")):
        break
done = p.attempt("restore", folder, "x")
verdict(done.returncode != 0, f"restore gave {said(done)}")
