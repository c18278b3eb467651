"""Pages are moved by hand to a throttled server. With --control it keeps its CPU time."""

from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import server_of

p = Local()
p.servers(6)
p.fill_for_bench("r", "32MiB")
if not CONTROL:
    p.throttle("s0", runs=0.006, rests=0.008)
    within(15, lambda: server_of(p, "s0")["throttled"] and not server_of(p, "s0")["primaries"])
pages = [page for page in range(0, 8192, 256) if "s0" not in p.holders(page)][:8]
wrong = sum(p.attempt("move", "r", page, "--to", "s0").returncode != 0 and "s0" in p.holders(page)
            for page in pages)
verdict(wrong > 0, f"{wrong} of {len(pages)} moves were reported as refused, and had moved their page")
