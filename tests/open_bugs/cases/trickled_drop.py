"""P4: a client that is paused past its lease changes no region.

A task's path to the directory clogs, so that what it has sent arrives in order, one piece every 4 s. It
sends two keep-alives, calls drop_region("work"), and is paused for good. 6 s after the pause its successor
writes "work". The drop comes 4 s later. With --control the path holds everything for as long, and then
delivers it at once.
"""

import os
import queue
import signal
import socket
import subprocess
import sys
import threading
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local

TASK = """
import sys, pagepool
client = pagepool.Client(sys.argv[1], name="task")
client.open_region("work")
print(flush=True)
sys.stdin.readline()
client.drop_region("work")
"""
clogged, held, directory = threading.Event(), queue.Queue(), socket.socket()


def pump(source, sink, may_hold):
    while data := source.recv(65536):
        held.put(data) if may_hold and clogged.is_set() else sink.sendall(data)


def proxy(listener):
    near = listener.accept()[0]
    directory.connect(("127.0.0.1", 6100))
    threading.Thread(target=pump, args=(directory, near, False), daemon=True).start()
    pump(near, directory, True)


p = Local()
p.servers(3)
with pagepool.Client(p.config) as client:
    client.create_region("work", 16)
threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", 6200)),), daemon=True).start()
(far := p.folder / "far.toml").write_text(p.config.read_text().replace("127.0.0.1:6100", "127.0.0.1:6200"))
far.chmod(0o600)
task = subprocess.Popen([sys.executable, "-c", TASK, far], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
task.stdout.readline()
time.sleep(1.5)
clogged.set()
pieces = [held.get()]
began = time.monotonic() - 1
pieces.append(held.get())
os.write(task.stdin.fileno(), b"\n")
pieces.append(held.get())
task.send_signal(signal.SIGSTOP)
paused = time.monotonic()


def deliver():
    for n, piece in enumerate(pieces, 1):
        time.sleep(max(0, began + (12 if CONTROL else 4 * n) - time.monotonic()))
        directory.sendall(piece)
        print(f"{len(piece)} bytes arrive {time.monotonic() - paused:.1f} s after the pause")


threading.Thread(target=deliver, daemon=True).start()
time.sleep(5.6)
print(p.run("hosts"))
with pagepool.Client(p.config, timeout=2) as successor:
    work = successor.open_region("work")
    work.write(0, b"n" * 4096)
    time.sleep(6.5)
    try:
        work.read(0, bytearray(4096))
        after = "ok"
    except pagepool.Error as error:
        after = error.status
print("\n".join(p.run("events").splitlines()[-2:]))
verdict(
    after != "ok",
    f"the successor wrote the region 5.6 s after the task was paused, and a later read gives {after}",
)
