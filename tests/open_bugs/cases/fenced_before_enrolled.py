"""Once `pagepool fence` returns, no write of that client lands.

A task connects. The directory enrols it, and the answer is lost with the connection. `hosts` lists the
task, the operator fences it, and a successor writes page 0. The task's library then connects again. With
--control the answer gets through.
"""

import socket
import threading
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local

healed, result = threading.Event(), []


def pump(source, sink, pieces):
    try:
        while data := source.recv(65536):
            if (pieces := pieces - 1) >= 0:
                sink.sendall(data)
    except OSError:
        pass


def proxy(listener):
    pieces = 10**9 if CONTROL else 1  # Only the directory's greeting.
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", 6100))
        threading.Thread(target=pump, args=(near, far, 10**9), daemon=True).start()
        threading.Thread(target=pump, args=(far, near, pieces), daemon=True).start()
        pieces = 10**9
        healed.wait()


def task():
    try:
        client = pagepool.Client(far, name="job/task", timeout=2)
        healed.wait()
        client.open_region("r").write(0, b"o" * 4096)
        result.append("ok")
    except pagepool.Error as error:
        result.append(error.status)


p = Local()
p.servers(3)
successor = pagepool.Client(p.config, timeout=2)
region = successor.create_region("r", 16)
threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", 6200)),), daemon=True).start()
(far := p.folder / "far.toml").write_text(p.config.read_text().replace("127.0.0.1:6100", "127.0.0.1:6200"))
far.chmod(0o600)
threading.Thread(target=task, daemon=True).start()
need("task", lambda: "job/task" in p.run("hosts"))
time.sleep(0.3)
print(p.run("hosts"), p.run("fence", "job/task"))
region.write(0, b"n" * 4096)
healed.set()
need("result", lambda: result)
region.read(0, page := bytearray(4096))
print(p.run("hosts"))
verdict(
    page[:1] != b"n",
    f"after the fence the task's write gives {result[0]}, and the page has {bytes(page[:1])}",
)
