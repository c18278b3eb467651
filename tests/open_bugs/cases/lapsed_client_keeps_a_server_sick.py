"""s1 is closed to the client's machine until it is called sick.

The client's lease then lapses in a cut of 6 s, and all faults end. It stays idle, or with --control renews.
"""

import contextlib
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, sh, verdict, within
from tests.open_bugs.harness.daemons import Site

SHUT = (
    "add table ip t; add chain ip t i { type filter hook input priority 0; };"
    " add rule ip t i ip saddr 10.9.0.1 drop"
)


def nft(server, rules):
    sh(" ".join(p.machine(10 + server)) + f" nft '{rules}'")


def is_sick():
    with contextlib.suppress(pagepool.Error):
        region.read_range_many(range(0, 2048, 32), 0, bytearray(512), timeout=0.3)
    return p.states().get("s1") == "sick"


p = Site(1)
p.server(0)
p.server(1)
p.need_up(2)
client = pagepool.Client(timeout=3)
region = client.create_region("r", 2048)
region.write_many(range(2048), bytes([1]) * 4096 * 2048)
nft(1, SHUT)
need("sickness", is_sick)
nft(0, SHUT)
time.sleep(6.5)
for server in (0, 1):
    nft(server, "flush chain ip t i")
if CONTROL:
    client.renew()
is_well = within(45, lambda: set(p.states().values()) == {"up"}, 1)
verdict(not is_well, f"45 s after the last fault, the servers are {p.states()}")
