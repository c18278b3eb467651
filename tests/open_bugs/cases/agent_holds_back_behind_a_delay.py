"""A download keeps 100 ms of queue on the link of a machine with an agent. --control uses no agent."""

import os

from tests.open_bugs.harness.checks import CONTROL, sh, verdict
from tests.open_bugs.harness.daemons import Site
from tests.open_bugs.harness.guests import Guests
from tests.open_bugs.harness.tasks import Task

SENDER = """
import socket
listener = socket.create_server(("10.9.0.2", 9999))
print("ready")
peer = listener.accept()[0]
while True: peer.sendall(bytes(65536))
"""

p = Site()
p.servers(2, "8MiB")
guests = Guests(p)
if CONTROL:
    os.environ["PAGEPOOL_AGENT"] = "none"
guests.read_lightly("b", 1, timeout=0.3)
sh("tc qdisc replace dev v200 root tbf rate 10mbit burst 16k latency 300ms")
sender = Task(SENDER, prefix=p.machine(2)).ready()
p.launch("download", [*guests.there, "bash", "-c", "cat </dev/tcp/10.9.0.2/9999 >/dev/null"])
failed, calls = guests.read_lightly("b", 8, timeout=0.3)
verdict(failed > calls / 4, f"{failed} of {calls} reads with a timeout of 300 ms failed")
