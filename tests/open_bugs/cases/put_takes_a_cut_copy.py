"""Half of a file from `get` is copied, and put into a new region. With --control the copy is whole."""

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(2)
for name in ("r", "copy"):
    p.run("region", "create", name, "--size", "1MiB")
content, file = p.put("r", 1 << 20), p.folder / "file"
p.run("get", "r", file)
copy = p.folder / "copy"
copy.write_bytes(file.read_bytes()[: None if CONTROL else len(content) // 2])
code = p.attempt("put", "copy", copy).returncode
p.run("get", "copy", file)
is_whole = file.read_bytes() == content
verdict(code == 0 and not is_whole, f"put exited with {code}, and the copy is whole: {is_whole}")
