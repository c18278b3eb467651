"""Counts the packets that cross some of a rack's devices, by who sends them and by the messages in them."""

import re
import socket
import struct
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from harness import rack

SOURCES = Path(__file__).parents[3] / "src"
EVERY_PROTOCOL, SO_RCVBUFFORCE = 3, 33
BUFFER_BYTES = 2**30 - 1
ETHERNET_BYTES = 14
FRAME_HEADER = struct.Struct("<8xHHII")
PROTOCOL_VERSION, PACKED_BIT = 2, 0x8000
FIN, SYN, RESET = 1, 2, 4
DIRECTORY_PORTS = frozenset(rack.DIRECTORY_PORTS)


def message_names() -> dict[int, str]:
    files = [*SOURCES.glob("protocol/*.h"), SOURCES / "runtime/links/handshake.cpp"]
    return {int(number): name for text in map(Path.read_text, files)
            for name, number in re.findall(r"(?ms)^struct (\w+) \{(?:(?!^\};).)*?kType\{(\d+)\}", text)}


def kind_of(segment: bytes, names: Mapping[int, str]) -> str:
    """The messages that begin in a TCP segment."""
    if segment[13] & (SYN | FIN | RESET):
        return "open" if segment[13] & SYN else "close"
    data, found = segment[(segment[12] >> 4) * 4:], set()
    if not data:
        return "bare ack"
    while len(data) >= FRAME_HEADER.size:
        version, number, fields, payload = FRAME_HEADER.unpack_from(data)
        if version != PROTOCOL_VERSION or number & ~PACKED_BIT not in names:
            break
        found.add(names[number & ~PACKED_BIT])
        data = data[FRAME_HEADER.size + fields + payload:]
    return "+".join(sorted(found)) or "other"


def describe(packet: bytes, names: Mapping[int, str]) -> str:
    """Who is at its ends, and what is in it."""
    internet = packet[ETHERNET_BYTES:]
    if packet[12:14] != b"\x08\x00" or internet[9] != socket.IPPROTO_TCP:
        return "not TCP"
    segment = internet[(internet[0] & 15) * 4:]
    hosts = {socket.inet_ntoa(internet[at:at + 4]) for at in (12, 16)}
    with_directory = not DIRECTORY_PORTS.isdisjoint(struct.unpack_from("!HH", segment))
    if hosts == {rack.SWITCH} and not with_directory:
        return "etcd"
    party = "directory" if with_directory else "client" if rack.SWITCH in hosts else "peer"
    return f"{party} {kind_of(segment, names)}"


@contextmanager
def taken(devices: list[str]) -> Iterator[dict[str, Counter[str]]]:
    """The counts are there afterwards. Until then the kernel keeps the packets, so this takes no time."""
    counts: dict[str, Counter[str]] = {device: Counter() for device in devices}
    with ExitStack() as stack:
        taps = {device: stack.enter_context(socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0))
                for device in devices}
        for device, tap in taps.items():
            tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, BUFFER_BYTES)
            tap.bind((device, EVERY_PROTOCOL))
        yield counts
        for device, tap in taps.items():
            tap.bind((device, 1))  # No packet has this protocol.
        names = message_names()
        for device, tap in taps.items():
            with suppress(BlockingIOError):
                while True:
                    packet, (_, _, way, *_) = tap.recvfrom(2**17, socket.MSG_DONTWAIT)
                    if way == socket.PACKET_OUTGOING:
                        counts[device][describe(packet, names)] += 1


def show(title: str, counts: Counter[str], seconds: float) -> None:
    kinds = (f"{kind} {count}" for kind, count in counts.most_common() if count >= counts.total() / 300)
    print(f"{title}: {counts.total()} packets in {seconds:.2f} s: {', '.join(kinds)}")
