"""Two zones of two overcommitted servers are 62% written, and lose a server. --control has four zones."""

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local

p = Local()
for n in range(4):
    p.server(n, "--overcommit", memory="128MiB", zone="" if CONTROL else "ab"[n // 2])
p.need_up(4)
p.fill_for_bench("b", "160MiB")
p.kill("s0")
within(20, lambda: p.evicted() and p.status()["pages_short_of_copies"] == 0, 0.5)
region = p.client(timeout=3).open_region("b")
status = status_of(lambda: region.fetch_add_many(range(0, region.pages, 64), 0, 1))
verdict(status != "ok", f"writes gave {status}")
