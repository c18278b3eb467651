"""A server, its partner and the leader are killed. The server's memory goes back to a recent image, with the
same inodes and times, as in a restored virtual machine. Its partner starts with no memory.

With --control no image is put back.
"""

import mmap
import os
import signal
import time
from pathlib import Path

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, need, require, sh, verdict, within
from tests.open_bugs.harness.daemons import Local

PAGES, PAGE = 1024, 4096


def put_back(path, image):
    """Through a mapping, and reading first, so that the kernel's record of the file stays as it is."""
    before = path.stat().st_ctime_ns
    with open(path, "r+b", 0) as file, mmap.mmap(file.fileno(), len(image)) as memory:
        for at in range(0, len(image), PAGE):
            old = image[at:at + PAGE]
            if os.pread(file.fileno(), PAGE, at) != old and memory[at:at + PAGE] != old:
                memory[at:at + len(old)] = old
    require(path.stat().st_ctime_ns == before, "the file's times changed")


sh("mount -o remount,huge=never /dev/shm")
p = Local()
p.servers(3, memory="64MiB")
region = p.client(timeout=30).create_region("r", PAGES)
region.write_many(range(PAGES), b"o" * PAGE * PAGES)
p.signal("s0", signal.SIGSTOP)
time.sleep(0.005)
images = {path: open(path, "rb").read(12 << 20) for path in Path("/dev/shm").glob("pagepool-*-s0/*")}
p.signal("s0", signal.SIGCONT)
region.write_many(range(PAGES), b"n" * PAGE * PAGES)
require(not p.evicted(), "taking the image got the server evicted")

p.send(signal.SIGSTOP, "d0", "s0", "s1")
p.crash("d0", "s0", "s1")
if not CONTROL:
    for path, image in images.items():
        put_back(path, image)
sh("rm -r /dev/shm/pagepool-*-s1")
p.start_again("d0", "s0", "s1")
need("leader", p.states)
time.sleep(1)
if not within(8, p.is_well, 0.2):
    p.attempt("declare-dead", "s1", "--yes")
    within(8, p.is_well, 0.2)
found = bytearray(PAGE * PAGES)
status = status_of(lambda: p.client(timeout=3).open_region("r").read_many(range(PAGES), found))
verdict(b"o" in found, f"reads gave {status}, and {found.count(b'o') // PAGE} of {PAGES} pages are old")
