"""A fence ends although two partners reach no directory.

Of five servers, the two that hold page 0 are cut off from the only directory, and from nobody else. With
--control only one of them is. With --crash only one is, and the other is killed at that moment.
"""

import subprocess
import sys

from tests.open_bugs.harness.checks import CONTROL, need, require, sh, verdict, within
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.pool import BINARY

CRASH = "--crash" in sys.argv


def route_to_directory(verb, server):
    sh(f"ip -n m{10 + int(server[1:])} route {verb} blackhole 10.9.0.2/32")


p = Site(1)
for i in range(5):
    p.server(i)
p.need_up(5)
client = p.client(name="job")
client.create_region("r", 16).write(0, bytes([1]) * 4096)
place = p.locate(0)
cut_off = [place["primary"]] if CONTROL or CRASH else [place["primary"], place["backup"]]
for server in cut_off:
    route_to_directory("add", server)
if CRASH:
    p.kill(place["backup"])
fence = subprocess.Popen([BINARY, "fence", "--name", "job"])
has_ended = within(30, lambda: fence.poll() is not None)
for server in cut_off:
    route_to_directory("del", server)
need("end of the fence once the routes are back", lambda: fence.poll() is not None)
require(fence.returncode == 0, f"the fence exits with {fence.returncode}")
verdict(not has_ended, "the fence ended " + ("during the cut" if has_ended else "only after a cut of 30 s"))
