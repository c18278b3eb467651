"""Every part of a restore exits with 0 if the region is dropped between two of them, and it stays unfinished.

With --control it is not dropped.
"""

from tests.open_bugs.harness.checks import CONTROL, said, verdict
from tests.open_bugs.harness.pool import SMALL, bare_pool

with bare_pool(*SMALL) as p:
    saved = p.folder / "saved"
    p.run("region", "create", "r", "--size", "4MiB")
    p.put("r", 4 << 20)
    p.run("checkpoint", "r", saved)
    p.run("restore", saved, "copy", "--part", "1/2")
    if not CONTROL:
        p.run("region", "drop", "copy", "--yes")
    last = p.attempt("restore", saved, "copy", "--part", "2/2")
    got = p.attempt("get", "copy", p.folder / "out")
verdict(last.returncode == 0 and got.returncode != 0, f"the last part: {said(last)}; then get: {said(got)}")
