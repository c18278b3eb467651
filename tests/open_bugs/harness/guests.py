"""A machine with an agent, and the programs on it."""

import subprocess
import sys

from tests.open_bugs.harness.checks import sh
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.programs import Agent

LIGHT_READER = """
import pagepool, sys, time
from tests.open_bugs.harness.calls import status_of
region = pagepool.Client(timeout=float(sys.argv[3])).open_region(sys.argv[1])
page, end = 0, time.monotonic() + float(sys.argv[2])
while time.monotonic() < end:
    page = (page + 997) % region.pages
    print(status_of(lambda: region.read(page, bytearray(4096))))
    time.sleep(0.01)
"""


class Guests:
    """Its link has 1 Gbit/s. Small TCP windows keep the queues short, so the link itself fails no call."""

    def __init__(self, site: Site):
        self.there = site.machine(200)
        route = "route replace 10.9.0.0/24 dev eth0 congctl cubic window 131072"
        sh(" && ".join(f"ip -n m{n} {route}" for n in site.machines))
        limit = "root tbf rate 1gbit burst 256k latency 100ms"
        sh(f"tc qdisc add dev v200 {limit} && tc -n m200 qdisc add dev eth0 {limit}")
        Agent(site, "--threads", 1, prefix=self.there).start()

    def start(self, code: str, *words: object) -> "subprocess.Popen[str]":
        command = [*self.there, sys.executable, "-B", "-c", code, *map(str, words)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    def read_lightly(self, region: str, seconds: float, timeout: float) -> tuple[int, int]:
        """Reads one page every 10 ms. Gives how many calls failed, and how many there were."""
        statuses = self.start(LIGHT_READER, region, seconds, timeout).communicate()[0].split()
        return len(statuses) - statuses.count("ok"), len(statuses)
