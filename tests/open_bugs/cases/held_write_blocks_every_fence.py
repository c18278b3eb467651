"""The fence of a task that never wrote does not wait for another program's write.

A bit of a page flips on its primary, and its backup stalls and dies under a fetch_add. So that write is held,
and its program ends. With --control the program does not make it.
"""

import os
import re
import signal
import sys
from pathlib import Path

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, require, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BINARY

PAGES = 32768
TASK = "import pagepool, time; c = pagepool.Client(name='task'); print('up'); time.sleep(999)"


def flip_bit_after(mark: bytes, offset: int, pid: int) -> None:
    """In the one frame that has `mark` at `offset`."""
    maps = re.findall(r"(?ms)^(\w+)-(\w+) .*?^VmFlags:(.*?)$", Path(f"/proc/{pid}/smaps").read_text())
    memory, pagemap = os.open(f"/proc/{pid}/mem", os.O_RDWR), os.open(f"/proc/{pid}/pagemap", os.O_RDONLY)
    spots = []
    for start, end in [(int(start, 16), int(end, 16)) for start, end, flags in maps if "hg" in flags]:
        present = os.pread(pagemap, (end - start) // 512, start // 512)[7::8]
        places = [start + n * 4096 + offset for n, top in enumerate(present) if top & 0x80]
        spots += [place for place in places if os.pread(memory, len(mark), place) == mark]
    require(len(spots) == 1, f"{len(spots)} frames have the mark")
    os.pwrite(memory, b"\1", spots[0] + len(mark))


p = Local()
p.servers(4)
client = p.client(timeout=5)
region = client.create_region("r", PAGES)
region.write_many(range(PAGES), b"\1" * 4096 * PAGES)
page = PAGES - 1
place = p.locate(page)
magic = os.urandom(8)
region.write(page, bytes(2400) + magic + bytes(1688))
region.fetch_add(page, 0, 1)
region.fetch_add(page, 0, 1)
p.launch("task", [sys.executable, "-uc", TASK])
need("task", lambda: "up" in p.log("task"))
flip_bit_after(magic, 2400, p.pid(place["primary"]))
p.send(signal.SIGSTOP, place["backup"])
if not CONTROL:
    try:
        region.fetch_add(page, 0, 1, timeout=0.1)
        require(False, "the write was confirmed")
    except pagepool.InDoubt:
        pass
need("eviction", lambda: place["backup"] in p.evicted())
p.kill(place["backup"])
client.close()
p.kill("task")
p.launch("fence", [BINARY, "fence", "task"])
if not within(20, lambda: not p.runs("fence")):
    verdict(True, "the fence did not return in 20 s")
require(p.processes["fence"].returncode == 0, p.log("fence"))
verdict(False, "the fence returned")
