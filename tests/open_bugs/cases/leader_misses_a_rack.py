"""One machine's bad route must not stop fences and failovers without limit.

Six servers, three directories. The leader's machine loses its route to two servers. Everything else works,
so both reach both standbys. After 10 s a client is fenced, and a third server is killed. --control: the
leader loses three servers (a standby takes over). --one: it loses one (which is evicted). --mtu: it loses
no route, but its packets of over 1,000 bytes to one server are dropped.
"""

import collections
import os
import subprocess
import sys
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, said, sh, verdict, within
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.pool import BINARY

MTU, PAGES = "--mtu" in sys.argv, 1024
p = Site(1 if MTU else 3)
for i in range(6):
    p.server(i)
p.need_up(6)
client = pagepool.Client(p.config, timeout=10, directory_timeout=40)
regions = [client.create_region(f"r{i}", PAGES) for i in range(30)]
content = os.urandom(PAGES * 4096)
for region in regions[::3]:
    region.write_many(range(PAGES), content)
victim = pagepool.Client(p.config, name="victim")
need("whole pool", lambda: p.attempt("status", "--check").returncode == 0)
leader = p.status()["leader"]
there = " ".join(p.machine(2 + int(leader[1])))
missed = [0] if MTU or "--one" in sys.argv else [0, 1, 2] if CONTROL else [0, 1]
if MTU:
    rule = "ip saddr 10.9.0.%d meta length gt 1000 drop" % (2 + int(leader[1]))
    sh(
        " ".join(p.machine(10))
        + " nft 'add table ip t; add chain ip t i { type filter hook input priority 0; };"
        + f" add rule ip t i {'counter' if CONTROL else rule}'"
    )
    sh(
        f"{there} ip route add blackhole 10.9.0.10; sleep 1; {there} ip route flush type blackhole"
    )  # The route changes.
else:
    for i in missed:
        sh(f"{there} ip route add blackhole 10.9.0.{10 + i}")
time.sleep(10)
fence = subprocess.run(["timeout", "15", BINARY, "fence", "victim"], capture_output=True, text=True)
print("fence:", said(fence))
within(15, lambda: not p.status()["pages_short_of_copies"])  # The repair after an eviction.
p.kill("s4")


def unreadable():
    count = collections.Counter()
    for region in regions:
        try:
            region.read_many(range(0, PAGES, 32), bytearray(4096 * PAGES // 32), timeout=0.1)
        except pagepool.Error as error:
            count[error.status] += 1
    return dict(count)


healed = within(30, lambda: not unreadable(), 1)
print(p.attempt("status").stdout, "leader was", leader, p.evictions())
left = unreadable()
print(
    [
        line
        for n in range(p.count)
        for line in p.log(f"d{n}").splitlines()
        if "lead" in line or "evict" in line
    ]
)
if MTU:
    sh(" ".join(p.machine(10)) + " nft flush ruleset")
else:
    sh(f"{there} ip route flush type blackhole")
print("once the route is back, all is read:", within(20, lambda: not unreadable(), 1))
verdict(
    fence.returncode != 0 or not healed,
    f"fence exits with {fence.returncode}; 30 s after one crash, of 30 regions these fail: {left}",
)
