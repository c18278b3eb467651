"""Another client grows a region, and the directory ends. With --control the saver has used the new pages."""

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(3)
saver = p.client(timeout=5, directory_timeout=2)
region = saver.create_region("r", 16)
region.write(0, bytes(4096))
p.client(timeout=5).open_region("r").grow(40_000)
if CONTROL:
    region.read(39_999, bytearray(4096))
p.kill("d0")
status = status_of(lambda: saver.checkpoint("r", p.folder / "saved", timeout=5))
verdict(status != "ok", f"the save gave {status}")
