"""The pool heals by itself wherever the data exists.

Zone a has three servers. Zone b has two and the directory. The link between the zones breaks, and a client
still reaches both. Every page has a copy on each side, so none can be used until one side is evicted.
With --control the client loses zone a too.
"""

import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, sh, verdict, within
from tests.open_bugs.harness.daemons import Site

p = Site(1)
for i, zone in enumerate("aaabb"):
    words = f"server --name s{i} --zone {zone} --memory 128MiB --shards 1 --listen 10.9.0.{10 + i}:7000"
    p.start(f"s{i}", 10 + i, *words.split())
p.need_up(5)
client = p.client(timeout=1)
region = client.create_region("r", 8192)
pages = range(0, 8192, 64)
region.write_many(pages, b"1" * 4096 * len(pages))


def works() -> bool:
    try:
        region.write_many(pages, b"2" * 4096 * len(pages))
    except pagepool.Error:
        return False
    return True


far = "10.9.0.2, 10.9.0.13, 10.9.0.14" + (", 10.9.0.1" if CONTROL else "")
for machine in (10, 11, 12):
    sh(
        " ".join(p.machine(machine)) + " nft 'add table ip t;"
        " add chain ip t i { type filter hook input priority 0; };"
        " add chain ip t o { type filter hook output priority 0; };"
        f" add rule ip t i ip saddr {{ {far} }} drop; add rule ip t o ip daddr {{ {far} }} drop'"
    )
began = time.monotonic()
healed = within(40, works)
print(p.attempt("status").stdout)
verdict(not healed, f"after {time.monotonic() - began:.0f} s writes work: {healed}; evicted {p.evicted()}")
