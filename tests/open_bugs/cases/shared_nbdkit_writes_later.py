"""A shared nbdkit is cut off, killed in a write and started again. With --control it is not shared."""

import re
import subprocess
import time

import nbd

from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BUILD

p = Local()
p.servers(2)
p.run("region", "create", "disk", "--size", "1MiB")


def serve(name: str) -> nbd.NBD:
    path, ready, plugin = p.folder / "socket", p.folder / "ready", BUILD / "nbdkit-pagepool-plugin.so"
    for file in (path, ready):
        file.unlink(missing_ok=True)
    p.launch(name, ["nbdkit", "-fU", path, "-P", ready, plugin, "region=disk", f"shared={not CONTROL}"])
    need("nbdkit", ready.exists)
    link = nbd.NBD()
    link.connect_unix(str(path))
    return link


old = serve("old")
old.pwrite(b"000", 0)
sockets = subprocess.check_output(["ss", "-Htnp"], text=True)
ports = ",".join(re.findall(rf":(\d+) +\S+:7\d\d\d .*pid={p.pid('old')},", sockets))
subprocess.check_call(["nft", "add table inet held; add chain inet held c { type filter hook input "
                       f"priority 0; }}; add rule inet held c tcp sport {{ {ports} }} drop"])
old.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"old")), 0)
time.sleep(0.1)
p.kill("old")
new = serve("new")
new.pwrite(b"new", 0)
new.flush()
subprocess.check_call(["nft", "delete table inet held"])
time.sleep(4)
verdict(new.pread(3, 0) != b"new", f"the flushed block reads {new.pread(3, 0)}")
