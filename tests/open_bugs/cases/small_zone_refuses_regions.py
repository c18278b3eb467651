"""Four servers of 128 MiB have two of 32 MiB in a second zone. With --control they are alone."""

from tests.open_bugs.harness.checks import CONTROL, said, verdict
from tests.open_bugs.harness.daemons import Local

COUNT = 4 if CONTROL else 6

p = Local()
for n in range(COUNT):
    p.server(n, memory="128MiB" if n < 4 else "32MiB", zone="ab"[n // 4])
p.need_up(COUNT)
p.run("region", "create", "r", "--size", "16MiB")
done = p.attempt("region", "create", "more", "--size", "32MiB")
verdict(done.returncode != 0, f"a region that would leave the pool a sixth full gave {said(done)}")
