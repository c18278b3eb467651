"""A file from `get` loses its second half, and is put into a new region. With --control it stays whole."""

import os

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(2)
for name in ("r", "copy"):
    p.run("region", "create", name, "--size", "1MiB")
content, file = p.put("r", 1 << 20), p.folder / "file"
p.run("get", "r", file)
if not CONTROL:
    os.truncate(file, len(content) // 2)
code = p.attempt("put", "copy", file).returncode
p.run("get", "copy", file)
is_whole = file.read_bytes() == content
verdict(code == 0 and not is_whole, f"put exited with {code}, and the copy is whole: {is_whole}")
