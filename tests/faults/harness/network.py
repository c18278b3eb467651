"""Machines, each a network namespace, joined by a router that can drop their packets.

The router is the scenario's own namespace, so nothing here touches the real machine's network. Operator
commands run on the router, and reach every machine whatever is cut.
"""

import json
import os
import subprocess
from collections.abc import Iterable

from tests.faults.harness.waiting import log, require, wait_for

ROUTER = "10.213.0.1"
RULES = """
table ip faults {
  set cut { type ipv4_addr . ipv4_addr; }
  set choked { type ipv4_addr; }
  set narrow { type ipv4_addr . ipv4_addr; }
  chain route {
    type filter hook forward priority 0;
    ip saddr . ip daddr @cut drop;
    ip saddr @choked meta length > 1000 drop;
    ip saddr . ip daddr @narrow meta length > 1000 drop;
  }
  chain divert { type nat hook prerouting priority -100; }
}
"""


def address_of(machine: str) -> str:
    """A machine's name is d, s or h, for directory, server or client, and a number."""
    return f"10.213.{'dsh'.index(machine[0]) + 1}.{int(machine[1:]) + 1}"


def run(*command: str, script: str | None = None) -> str:
    return subprocess.run(command, input=script, text=True, check=True, stdout=subprocess.PIPE).stdout


class Network:
    def __init__(self) -> None:
        require(os.getpid() == 1 and not run("ip", "address", "show", "up"), "not in namespaces of its own")
        run("ip", "-batch", "-", script=f"link set lo up\naddress add {ROUTER}/32 dev lo\n")
        # A namespace inherits arp_ignore, which can hide the router's address from the machines.
        run("sysctl", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.arp_ignore=0",
            "net.ipv4.conf.default.arp_ignore=0")
        run("nft", "-f", "-", script=RULES)
        # Servers keep their memory there, and agents their state.
        run("mount", "-t", "tmpfs", "-o", "huge=always", "machines", "/dev/shm")
        self.namespaces: dict[str, int] = {}

    def enter(self, machine: str) -> list[str]:
        """The start of a command that runs on `machine`, which is made if it is new."""
        if machine not in self.namespaces:
            self._add(machine)
        return ["nsenter", f"--net={self.path_of(machine)}"]

    def path_of(self, machine: str) -> str:
        return f"/proc/{self.namespaces[machine]}/ns/net"

    def _add(self, machine: str) -> None:
        holder = self.namespaces[machine] = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        wait_for("a namespace", lambda: not os.path.samefile(f"/proc/{holder}/ns/net", "/proc/1/ns/net"))
        run("ip", "-batch", "-", script=f"""link add name {machine} type veth peer name eth0 netns {holder}
            link set {machine} up
            route add {address_of(machine)} dev {machine}\n""")
        run(*self.enter(machine), "ip", "-batch", "-", script=f"""link set lo up
            link set eth0 up
            address add {address_of(machine)}/32 dev eth0
            route add default via {ROUTER} dev eth0 onlink\n""")

    def bytes_sent(self, machines: Iterable[str]) -> int:
        """By those machines, so far."""
        links = json.loads(run("ip", "-json", "-stats", "link"))
        received = {link["ifname"]: int(link["stats64"]["rx"]["bytes"]) for link in links}
        return sum(received[machine] for machine in machines)

    def others(self, *machines: str) -> list[str]:
        return [machine for machine in self.namespaces if machine not in machines]

    def drop(self, senders: Iterable[str], receivers: Iterable[str]) -> None:
        """Silently loses what the senders send to the receivers. TCP delivers it late if the cut heals."""
        self._drop([(sender, receiver) for sender in senders for receiver in receivers])

    def cut(self, side: list[str], other_side: list[str]) -> None:
        self._drop([pair for one in side for other in other_side for pair in ((one, other), (other, one))])

    def isolate(self, *machines: str) -> None:
        self.cut(list(machines), self.others(*machines))

    def _drop(self, pairs: list[tuple[str, str]]) -> None:
        elements = ", ".join(f"{address_of(sender)} . {address_of(receiver)}" for sender, receiver in pairs)
        run("nft", f"add element ip faults cut {{ {elements} }}")
        log("dropping " + " ".join(f"{sender}>{receiver}" for sender, receiver in pairs))

    def hold_pages(self, senders: list[str]) -> None:
        """Loses their large packets, so a connection works until a page is sent on it, and then waits."""
        run("nft", f"add element ip faults choked {{ {', '.join(map(address_of, senders))} }}")
        log(f"holding the pages that {' '.join(senders)} send")

    def narrow(self, sender: str, receiver: str) -> None:
        """The same on one path, as when its MTU is too small."""
        run("nft", f"add element ip faults narrow {{ {address_of(sender)} . {address_of(receiver)} }}")
        log(f"dropping the large packets of {sender}>{receiver}")

    def heal(self) -> None:
        run("nft", "flush set ip faults cut; flush set ip faults choked; flush set ip faults narrow")
        log("network healed")

    def divert(self, dialler: str, listener: str, port: int) -> None:
        """Sends connections that are made from now on to `port` on the router."""
        run("nft", f"add rule ip faults divert ip saddr {address_of(dialler)} "
            f"ip daddr {address_of(listener)} meta l4proto tcp dnat to {ROUTER}:{port}")

    def limit(self, machines: Iterable[str], megabits: float = 100_000) -> None:
        for machine in machines:
            run(*self.enter(machine), "tc", "-batch", "-",
                script=f"qdisc replace dev eth0 root tbf rate {megabits}mbit burst 128k limit 2m\n")

    def limit_ports(self, machines: Iterable[str], megabits: float = 100_000) -> None:
        """Both directions of their switch ports, each with 20 ms of queue. What does not fit is dropped."""
        queue = f"root tbf rate {megabits}mbit burst 32k latency 20ms\n"
        for machine in machines:
            run(*self.enter(machine), "tc", "-batch", "-", script=f"qdisc replace dev eth0 {queue}")
            run("tc", "-batch", "-", script=f"qdisc replace dev {machine} {queue}")

    def fill_queues(self, machines: Iterable[str]) -> None:
        """Their new connections slow down only for lost packets, as most do. Every kernel has Reno."""
        for machine in machines:
            run(*self.enter(machine), "sysctl", "net.ipv4.tcp_congestion_control=reno")

    def shrink_send_buffers(self, machine: str) -> None:
        """Makes most writes to its sockets short."""
        run(*self.enter(machine), "sysctl", "net.ipv4.tcp_wmem=4096 16384 16384")
