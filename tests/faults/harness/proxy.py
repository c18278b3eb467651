"""A relay on the router that can flip bits and stop reading."""

import contextlib
import random
import socket
import threading

from tests.faults.harness.network import ROUTER, Network

SO_ORIGINAL_DST = 80


class Proxy:
    def __init__(self, network: Network, pairs: list[tuple[str, str]]) -> None:
        """Relays every connection that the first machine of a pair makes to the second from now on."""
        self.flip_share = 0.0
        self.flips = 0
        self.reading = {"requests": threading.Event(), "replies": threading.Event()}
        for event in self.reading.values():
            event.set()
        self.listener = socket.create_server((ROUTER, 0))
        for dialler, listener in pairs:
            network.divert(dialler, listener, self.listener.getsockname()[1])
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            threading.Thread(target=self._relay, args=(self.listener.accept()[0],), daemon=True).start()

    def _relay(self, near: socket.socket) -> None:
        wanted = near.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
        address = (socket.inet_ntoa(wanted[4:8]), int.from_bytes(wanted[2:4], "big"))
        with near, contextlib.suppress(OSError), socket.create_connection(address) as far:
            replies = threading.Thread(target=self._pump, args=(far, near, "replies"), daemon=True)
            replies.start()
            self._pump(near, far, "requests")
            replies.join()

    def _pump(self, source: socket.socket, sink: socket.socket, direction: str) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while self.reading[direction].wait() and (data := bytearray(source.recv(1 << 16))):
                if random.random() < self.flip_share:
                    # Few of the bytes are headers, so half of the flips aim at where those mostly are.
                    span = len(data) if random.random() < 0.5 else min(len(data), 64)
                    data[random.randrange(span)] ^= 1 << random.randrange(8)
                    self.flips += 1
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
