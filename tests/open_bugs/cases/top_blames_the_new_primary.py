"""One of four loaded servers stops, and is evicted. With --control it runs again before that."""

import json
import signal
import time

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.load import Load

p = Local(silence="5s" if CONTROL else "200ms")
p.servers(4)
p.fill_for_bench("b", "8MiB")
load = Load("--rate", 2000, "--reads", 1)
time.sleep(2)
p.signal("s0", signal.SIGSTOP)
time.sleep(0.5)
p.signal("s0", signal.SIGCONT if CONTROL else signal.SIGSTOP)
time.sleep(2)
shares = {each["name"]: each["waits"]["share"] for each in json.loads(p.run("top", "--json"))["servers"]}
verdict(max(shares, key=shares.get) != "s0", f"s0 stopped, and has {shares['s0']:.0%} of the waits in top")
