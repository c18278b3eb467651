"""One of four loaded servers is drained. With --control none is."""

import time

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.load import Load


def p99_during(action):
    load = Load("--rate", 20_000, "--hosts", 16)
    action()
    return load.end()["p99_ms"]


p = Local()
p.servers(4, memory="1GiB")
p.fill_for_bench("b", "900MiB")
time.sleep(2)
before = p99_during(lambda: time.sleep(2))
during = p99_during(lambda: time.sleep(2) if CONTROL else p.run("drain", "s0", "--wait"))
verdict(during > 2 * before, f"p99 went from {before:.2f} ms to {during:.2f}")
