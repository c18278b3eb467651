"""Makes a rack's ports short of packets, as a virtual machine's tunnel is.

All that enters or leaves a server passes one queue, which serves so many packets a second.
"""

import json
import subprocess

from harness import rack
from harness.rack import Rack

QUEUE_PACKETS = 1000
# A packet costs a port as much as so many bytes, beside which its own do not count.
PACKET_BYTES = 30_000
# So that a message is one packet.
MTU = 60_000


def tc(*lines: str) -> None:
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def fit(pool: Rack) -> None:
    """Gives each server its queue, with no limit yet."""
    for name in pool.names("s"):
        rack.ip([f"link set {name} mtu {MTU}", f"link add port-{name} mtu {MTU} up type ifb"])
        rack.ip([f"link set eth0 mtu {MTU}"], rack.entering(pool.pid(name)))
        detour = f"protocol ip u32 match u32 0 0 action mirred egress redirect dev port-{name}"
        tc(f"qdisc add dev {name} clsact", f"filter add dev {name} ingress {detour}",
           f"filter add dev {name} egress {detour}")


def limit(name: str, packets_per_s: int) -> None:
    burst = max(packets_per_s // 200, 20) * PACKET_BYTES
    tc(f"qdisc replace dev port-{name} root handle 1: tbf rate {packets_per_s * PACKET_BYTES * 8} "
       f"overhead {PACKET_BYTES} burst {burst} limit 1gb",
       f"qdisc replace dev port-{name} parent 1:1 handle 2: pfifo limit {QUEUE_PACKETS}")


def carried() -> float:
    """The packets so far at the mean port."""
    queues = json.loads(subprocess.check_output(["tc", "-statistics", "-json", "qdisc", "show"]))
    counts: list[int] = [each["packets"] for each in queues if each["kind"] == "pfifo"]
    return sum(counts) / len(counts)
