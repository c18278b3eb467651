"""One connection to an nbdkit, through libnbd. A call that fails returns False or None."""

import ctypes
from ctypes import c_size_t, c_uint64, c_void_p
from functools import cache

from tests.faults.harness.network import address_of
from tests.faults.harness.waiting import wait_for


@cache
def libnbd() -> ctypes.CDLL:
    library = ctypes.CDLL("libnbd.so.0")
    library.nbd_create.restype = c_void_p
    return library


def try_to_connect(gateway: str) -> c_void_p | None:
    handle = c_void_p(libnbd().nbd_create())
    failed = libnbd().nbd_connect_tcp(handle, address_of(gateway).encode(), b"10809")
    return None if failed else handle


class Disk:
    def __init__(self, gateway: str) -> None:
        self.library = libnbd()
        self.gateway = gateway
        self.reconnections = 0
        self.handle = self._await_connection()

    def reconnect(self) -> None:
        self.library.nbd_close(self.handle)
        self.reconnections += 1
        self.handle = self._await_connection()

    def _await_connection(self) -> c_void_p:
        return wait_for(f"nbdkit on {self.gateway}", lambda: try_to_connect(self.gateway))

    def read(self, offset: int, size: int) -> bytes | None:
        buffer = ctypes.create_string_buffer(size)
        failed = self.library.nbd_pread(self.handle, buffer, c_size_t(size), c_uint64(offset), 0)
        return None if failed else buffer.raw

    def write(self, offset: int, data: bytes) -> bool:
        return not self.library.nbd_pwrite(self.handle, data, c_size_t(len(data)), c_uint64(offset), 0)

    def zero(self, offset: int, size: int) -> bool:
        return not self.library.nbd_zero(self.handle, c_uint64(size), c_uint64(offset), 0)

    def flush(self) -> bool:
        return not self.library.nbd_flush(self.handle, 0)

    def can_trim(self) -> bool:
        return bool(self.library.nbd_can_trim(self.handle))
