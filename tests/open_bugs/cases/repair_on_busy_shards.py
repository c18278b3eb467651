"""A repair on shards that accesses saturate keeps a quarter of the speed that it has with no load.

With --control neither repair has any.
"""

import signal
import subprocess
import time

from tests.open_bugs.harness.checks import CONTROL, judge, need
from tests.open_bugs.harness.pool import BINARY, bare_pool


def seconds_to_repair(loaded: bool) -> float:
    with bare_pool("--directories", 1, "--servers", 4, "--shards", 1, "--memory", "1GiB") as p:
        p.run("bench", "--region", "r", "--size", "1GiB", "--fill-only", "--timeout", "20s")
        words = "bench --region r --hosts 400 --threads 2 --depth 4 --duration 200s --timeout 20s".split()
        load = subprocess.Popen([BINARY, *words], env=p.environment()) if loaded else None
        time.sleep(3)
        p.signal("s0", signal.SIGKILL)
        start = time.monotonic()
        need("eviction", lambda: p.states()["s0"] == "down")
        need("repair", lambda: p.status()["pages_short_of_copies"] == 0, 150)
        took = time.monotonic() - start
        if load:
            need("load", lambda: load.poll() is None, 0)
            load.kill()
    return took


idle, busy = seconds_to_repair(False), seconds_to_repair(not CONTROL)
print(f"{idle:.1f} s with no load, and {busy:.1f} s under load")
judge({"times_slower": round(busy / idle, 1)}, at_most={"times_slower": 4})
