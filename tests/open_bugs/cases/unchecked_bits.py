"""A bit flips in a pointer of a primary's index. With --control, in the bitmap before it."""

import os
import re
from pathlib import Path

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, require, verdict, within
from tests.open_bugs.harness.daemons import Local

WRITTEN = 0x9D3B5AC6E1F28471  # A bit for each page, as in the index, where it is thus easy to find.

p = Local()
p.servers(3)
region = p.client(timeout=5).create_region("r", 32768)
for page in range(64):
    if WRITTEN >> page & 1:
        region.write(page, b"x" * 4096)
primary = p.locate(0)["primary"]
memory, places = os.open(f"/proc/{p.pid(primary)}/mem", os.O_RDWR), []
for bounds in re.findall(r"(\w+)-(\w+) rw-p ", Path(f"/proc/{p.pid(primary)}/maps").read_text()):
    first, end = (int(bound, 16) for bound in bounds)
    data = os.pread(memory, min(end - first, 64 << 20), first)
    places += [first + each.start() for each in re.finditer(re.escape(WRITTEN.to_bytes(8, "little")), data)]
require(bool(places), "the index was not found")
for place in places:
    at = place if CONTROL else place + 64 + 5
    os.pwrite(memory, bytes([os.pread(memory, 1, at)[0] ^ 1]), at)
found = bytearray(b"?" * 4096)
status = status_of(lambda: region.read(0, found))
status_of(lambda: region.read(1, bytearray(4096)))
has_ended = within(1, lambda: not p.runs(primary))
verdict(has_ended or not any(found), f"a read gave {status} and {found[0]}; the server ended: {has_ended}")
