"""An agent with `--cache 32GiB` holds four sealed regions, which are dropped. With --control it has 1 GiB."""

from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import Agent


def shared_mib():
    return int(Path(f"/proc/{agent.process.pid}/status").read_text().split("RssShmem:")[1].split()[0]) >> 10


p = Local()
p.servers(3)
agent = Agent(p, "--cache", "1GiB" if CONTROL else "32GiB").start()
client = p.client(timeout=5)
for name in "abcd":
    region = client.create_region(name, 4096)
    region.seal()
    for page in range(4096):
        region.read(page, bytearray(4096))
full = shared_mib()
for name in "abcd":
    client.drop_region(name)
freed = within(15, lambda: shared_mib() < full / 2)
verdict(not freed, f"the agent had {full} MiB before the drop, and has {shared_mib()}")
