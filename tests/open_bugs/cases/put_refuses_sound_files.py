"""A program fills a file from `get` anew, with a start of the same bytes. With --control, with others."""

from tests.open_bugs.harness.checks import CONTROL, said, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(2)
p.run("region", "create", "r", "--size", "1MiB")
p.run("region", "create", "half", "--size", "512KiB")
content, file = p.put("r", 1 << 20), p.folder / "file"
p.run("get", "r", file)
file.write_bytes(content[1 << 19:] if CONTROL else content[:1 << 19])
done = p.attempt("put", "half", file)
verdict("has only" in said(done), f"put gave {said(done)}")
