"""A cache of 1 GiB is filled with one region, which is dropped."""

from tests.open_bugs.harness.checks import verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent

p = Local()
p.servers(3, memory="2GiB")
agent = Agent(p, "--cache", "1GiB").start()
before = agent.cache_mib()
region = p.client(timeout=10).create_region("r", 262_144)
region.seal()
for first in range(0, region.pages, 4096):
    region.read_many(range(first, first + 4096), bytearray(16 << 20))
full = agent.cache_mib()
p.run("region", "drop", "r")
has_shrunk = within(10, lambda: agent.cache_mib() <= before + 2)
verdict(not has_shrunk, f"{before} MiB at first, {full} at the drop, and {agent.cache_mib()} now")
