"""A server whose partner is lost is killed, and starts at another port. With --control, at its own."""

import signal

from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local

PORT = 7000 if CONTROL else 7100

p = Local()
p.servers(3, memory="32MiB")
p.fill_for_bench("b", "24MiB")
p.send(signal.SIGSTOP, "s0", "s1")
p.crash("s0")
p.kill("s1")
p.start_again("s1")
p.start("s0", *f"server --name s0 --zone s0 --memory 32MiB --shards 1 --listen 127.0.0.1:{PORT}".split())
verdict(not within(12, p.is_well, 0.5), f"the servers are {p.states()}")
