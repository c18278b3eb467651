"""`status` is run on a stopped pool whose table has 524,288 ranges. With --control it has 65,536.

`takeover` is a quarter of its default, so that a quarter of the ranges show it.
"""

import time
from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, judge, need, within
from tests.open_bugs.harness.daemons import Local


def has_settled() -> bool:
    """Whether the standbys have no more changes to follow."""
    def ticks() -> int:
        return sum(int(Path(f"/proc/{p.pid(name)}/stat").read_text().split()[13]) for name in standbys)

    before = ticks()
    time.sleep(1)
    return ticks() - before < 5


p = Local(3, takeover="150ms")
p.servers(4, "--overcommit", "--park-dir", p.folder)
with p.client(timeout=30) as client:
    for n in range(1 if CONTROL else 8):
        client.create_region(f"r{n}", 2**36 - 1)
standbys = {"d0", "d1", "d2"} - {p.status()["leader"]}
p.run("stop", "--yes")
p.kill("s0", "s1", "s2", "s3")
need("end of the changes", has_settled)
before = p.terms()
p.start("status", "status", "--json")
within(12, lambda: p.terms() > before or not p.runs("status"))
judge({"new_leaders": p.terms() - before}, at_most={"new_leaders": 0})
