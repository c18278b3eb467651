"""One server goes back to a snapshot in which it was running, one write later. Its partners stay up.

The snapshot is its private memory and its memory file, taken and put back while it waits at one place.
With --control nothing is put back.
"""

import json
import os
import re
import signal
from pathlib import Path

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local

PAGES, PAGE = 1024, 4096


def stops_at(places):
    """Fills an empty `places` with where each thread waits, since registers are not in the snapshot."""
    p.signal("s0", signal.SIGSTOP)
    os.waitpid(p.pid("s0"), os.WUNTRACED)
    calls = [file.read_text().split() for file in sorted(process.glob("task/*/syscall"))]
    found = [call[-2:] for call in calls]
    if all(call[0] != "-1" for call in calls) and places in ([], found):
        places[:] = found
        return True
    p.signal("s0", signal.SIGCONT)
    return False


def primary_of(page):
    return json.loads(p.run("locate", "r", page, "--json"))["primary"]


p = Local(heartbeat="1s", silence="4s")
p.servers(3, memory="16MiB")
client = p.client(timeout=30)
region = client.create_region("r", PAGES)
region.write_many(range(PAGES), b"o" * PAGE * PAGES)
page = next(page for page in range(0, PAGES, 16) if primary_of(page) == "s0")
process = Path(f"/proc/{p.pid('s0')}")
memory, image, places = os.open(process / "mem", os.O_RDWR), {}, []
need("idle moment", lambda: stops_at(places))
for first, end in re.findall(r"(\w+)-(\w+) rw-p ", (process / "maps").read_text()):
    if (size := int(end, 16) - int(first, 16)) <= 16 << 20:
        image[int(first, 16)] = os.pread(memory, size, int(first, 16))
files = {path: open(path, "rb").read(24 << 20) for path in Path("/dev/shm").glob("pagepool-*-s0/*")}
p.signal("s0", signal.SIGCONT)
region.write(page, b"n" * PAGE)
need("idle moment", lambda: stops_at(places))
if not CONTROL:
    for address, data in image.items():
        os.pwrite(memory, data, address)
    for path, data in files.items():
        with open(path, "r+b") as file:
            file.write(data)
p.signal("s0", signal.SIGCONT)
found = bytearray(PAGE)
status = status_of(lambda: region.read_many([page], found, timeout=10))
verdict(b"o" in found, f"the read gave {status}, and {bytes(found[:1])!r} after the write of b'n'")
