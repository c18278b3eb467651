"""What the kernel says of TCP's losses, in the network namespaces of some processes."""

import os
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

# Linux discards a segment that a much later one has overtaken, which is then lost though no port dropped it.
NAMES = {"TCPTimeouts": "timeouts", "RetransSegs": "resent", "PAWSEstab": "overtaken"}


def losses(pids: Iterable[int]) -> Counter[str]:
    """So far. Over loopback they are those of the whole machine."""
    counts = Counter(dict.fromkeys(NAMES.values(), 0))
    for pid in {os.readlink(f"/proc/{pid}/ns/net"): pid for pid in pids}.values():
        for file in ("snmp", "netstat"):
            lines = [line.split() for line in Path(f"/proc/{pid}/net/{file}").read_text().splitlines()]
            for names, values in zip(lines[::2], lines[1::2]):
                counts.update({NAMES[key]: int(value) for key, value in zip(names, values) if key in NAMES})
    return counts
