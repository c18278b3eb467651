"""A server whose partner is lost is killed. It starts once without its memory, then with it at another port.

With --control it never starts without.
"""

import os
import signal
import time

from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(3, memory="32MiB")
p.fill_for_bench("b", "24MiB")
p.send(signal.SIGSTOP, "s0", "s1")
p.crash("s0")
p.kill("s1")
p.start_again("s1")
if not CONTROL:
    os.mkdir("/dev/shm/other")
    p.server(0, "--memory-dir", "/dev/shm/other", memory="32MiB")
    time.sleep(3)
    p.crash("s0")
p.start("s0", *"server --name s0 --zone s0 --memory 32MiB --shards 1 --listen 127.0.0.1:7100".split())
verdict(not within(12, p.is_well, 0.5), f"the servers are {p.states()}")
