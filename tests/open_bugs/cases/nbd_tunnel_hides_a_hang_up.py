"""Behind a tunnel to nbdkit's Unix socket, a closed connection's write replaces one that was flushed.

The tunnel stalls. A client writes and closes, connects again, writes and flushes. Then the tunnel delivers
the old write, with the hang-up a moment behind it. With --control the tunnel does not stall.
"""

import socket
import struct
import subprocess
import threading
import time

from tests.open_bugs.harness.checks import CONTROL, need, require, verdict
from tests.open_bugs.harness.pool import BINARY, small_pool

READ, WRITE, FLUSH = 0, 1, 3


def forward(source, target, flowing):
    while data := source.recv(1 << 16):
        flowing.wait()
        target.sendall(data)
    time.sleep(0.2)
    target.shutdown(socket.SHUT_WR)


def connect(path):
    """Returns the client's end of a new tunnel, and a switch for what it sends."""
    link, near = socket.socketpair()
    far = socket.socket(socket.AF_UNIX)
    far.connect(str(path))
    flowing = threading.Event()
    flowing.set()
    for ends in (near, far), (far, near):
        threading.Thread(target=forward, args=(*ends, flowing), daemon=True).start()
    link.recv(18, socket.MSG_WAITALL)
    link.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
    link.recv(10, socket.MSG_WAITALL)
    return link, flowing


def send(link, command, data=b"", size=0):
    link.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 0, 0, size or len(data)) + data)


def call(link, command, data=b"", size=0):
    send(link, command, data, size)
    reply = link.recv(16 + size, socket.MSG_WAITALL)
    require(reply[4:8] == bytes(4), "an NBD request failed")
    return reply[16:]


with small_pool(3) as p:
    p.run("region", "create", "r", "--size", "1MiB")
    plugin, pid, path = BINARY.parent / "nbdkit-pagepool-plugin.so", p.folder / "pid", p.folder / "socket"
    options = ["-f", "-U", path, "-P", pid]
    nbdkit = subprocess.Popen(["nbdkit", *options, plugin, "region=r", f"config={p.config}"])
    need("nbdkit", pid.exists)
    old, flowing = connect(path)
    if not CONTROL:
        flowing.clear()
    send(old, WRITE, b"old")
    old.shutdown(socket.SHUT_WR)
    time.sleep(1)
    new, _ = connect(path)
    call(new, WRITE, b"new")
    call(new, FLUSH)
    flowing.set()
    time.sleep(1)
    found = call(new, READ, size=3)
    nbdkit.kill()
    nbdkit.wait()
verdict(found != b"new", f"the disk holds {found!r} after b'new' was flushed")
