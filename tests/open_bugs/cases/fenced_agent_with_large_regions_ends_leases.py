"""An agent is fenced while five regions of 40 TB are open. With --control they have 1 GiB."""

import re
import time
from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, judge, need
from tests.open_bugs.harness.large_regions import LargeRegions

p = LargeRegions("1GiB" if CONTROL else "40TB", programs=4, threads=1)
state_file = next(Path("/dev/shm").glob("pagepool.*"))
time.sleep(5)
saved = state_file.stat().st_mtime_ns
newcomer = p.client()  # The agent's next look saves the file, which shows when its rest begins.
need("saved state", lambda: state_file.stat().st_mtime_ns != saved)
p.run("fence", "--id", re.search(r"as client (\d+)", p.agent.log.read_text())[1])
need("new start of the agent", lambda: "starting afresh" in p.agent.log.read_text())
time.sleep(1)
judge({"leases_lost": p.leases_lost()}, at_most={"leases_lost": 0})
