"""Over TCP, the write of a closed connection must not replace one that a later connection has flushed.

The way to nbdkit is cut for 2 s. A client queues a write, and behind it more than nbdkit's socket holds, and
closes. After the cut it connects again, flushes, writes and flushes. Its kernel then sends the old writes
again, with the hang-up behind them. With --control nothing is queued behind the write.
"""

import socket
import struct
import subprocess
import time

from tests.open_bugs.harness.checks import CONTROL, need, require, verdict
from tests.open_bugs.harness.pool import BINARY, small_pool

READ, WRITE, FLUSH = 0, 1, 3
CUT = """add table ip cut
add chain ip cut in { type filter hook input priority 0; }
add rule ip cut in tcp dport 10809 drop"""


def connect():
    link = socket.create_connection(("127.0.0.1", 10809))
    link.recv(18, socket.MSG_WAITALL)
    link.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
    link.recv(10, socket.MSG_WAITALL)
    return link


def request(command, page=0, data=b"", size=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, page * 4096, size or len(data)) + data


def call(link, command, page=0, data=b"", size=0):
    link.sendall(request(command, page, data, size))
    reply = link.recv(16 + size, socket.MSG_WAITALL)
    require(reply[4:8] == bytes(4), "an NBD request failed")
    return reply[16:]


lost = 0
with small_pool(3) as p:
    p.run("region", "create", "r", "--size", "1MiB")
    plugin, pid = BINARY.parent / "nbdkit-pagepool-plugin.so", p.folder / "pid"
    for run in range(3):
        # With more threads, nbdkit 1.32 can abort when several replies meet a closed connection.
        options = ["-f", "-i", "127.0.0.1", "-P", pid, "--threads=1"]
        nbdkit = subprocess.Popen(["nbdkit", *options, plugin, "region=r", f"config={p.config}"])
        need("nbdkit", pid.exists)
        old = connect()
        subprocess.run(["nft", "-f", "-"], input=CUT, text=True, check=True)
        behind = request(WRITE, 100, bytes(4096)) * (0 if CONTROL else 512)
        old.send(request(WRITE, run, b"old") + behind, socket.MSG_DONTWAIT)
        old.close()
        time.sleep(2)
        subprocess.run(["nft", "delete table ip cut"], check=True)
        new = connect()
        call(new, FLUSH)
        call(new, WRITE, run, b"new")
        call(new, FLUSH)
        time.sleep(3)
        lost += call(new, READ, run, size=3) != b"new"
        nbdkit.kill()
        nbdkit.wait()
        pid.unlink()
verdict(lost > 0, f"{lost} of 3 flushed writes were replaced by the write of a closed connection")
