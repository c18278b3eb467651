"""`bare_metal` is set, which is true if no hypervisor hides. Two partners are killed with no leader.

One starts from an image of its memory, with the same inodes and times. With --control nothing is set.
"""

import mmap
import os
import signal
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
if not CONTROL:
    p.run("settings", "--set", "bare_metal=true")
region = p.client(timeout=30).create_region("r", PAGES)
region.write_many(range(PAGES), b"o" * PAGE * PAGES)
p.crash("d0")
p.signal("s0", signal.SIGSTOP)
os.waitpid(p.pid("s0"), os.WUNTRACED)
images = {path: open(path, "rb").read(12 << 20) for path in Path("/dev/shm").glob("pagepool-*-s0/*")}
p.signal("s0", signal.SIGCONT)
region.write_many(range(PAGES), b"n" * PAGE * PAGES)

p.crash("s0", "s1")
for path, image in images.items():
    put_back(path, image)
p.start_again("d0")
need("eviction", lambda: p.states() == {"s0": "down", "s1": "down", "s2": "up"})
p.start_again("s0")
need("return", lambda: p.states()["s0"] == "up")
within(15, lambda: p.status()["pages_unavailable"] == 0, 0.2)
found = bytearray(PAGE * PAGES)
status = status_of(lambda: p.client(timeout=3).open_region("r").read_many(range(PAGES), found))
verdict(b"o" in found, f"reads gave {status}, and {found.count(b'o') // PAGE} of {PAGES} pages are old")
