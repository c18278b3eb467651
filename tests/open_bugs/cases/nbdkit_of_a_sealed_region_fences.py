"""A sealed disk's nbdkit gets its first client while the directory stalls. With --control it does not stall.

An nbdkit that offers the disk as writable has fenced the others.
"""

import signal
import socket
import time

from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BUILD

FLAGS, READ_ONLY = 27, 2  # In NBD's oldstyle greeting.

p = Local()
p.servers(2)
p.run("region", "create", "r", "--size", "1MiB")
p.run("region", "seal", "r", "--yes")
path, plugin = p.folder / "socket", BUILD / "nbdkit-pagepool-plugin.so"
p.launch("nbd", ["nbdkit", "--oldstyle", "-fU", path, plugin, "region=r"])
need("nbdkit", lambda: path.exists() and p.hosts())
time.sleep(0.5)
if not CONTROL:
    p.signal("d0", signal.SIGSTOP)
disk = socket.socket(socket.AF_UNIX)
disk.connect(str(path))
time.sleep(1)
p.signal("d0", signal.SIGCONT)
is_writable = not disk.recv(FLAGS + 1, socket.MSG_WAITALL)[FLAGS] & READ_ONLY
verdict(is_writable, f"the sealed disk is offered as {'writable' if is_writable else 'read-only'}")
