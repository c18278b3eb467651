"""The history and the page contents of record-history, for recorders in Python."""

import itertools
import struct
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

PAGE = struct.Struct("<512Q")
MARK = int.from_bytes(b"recorded", "little")
GARBAGE = 2**64 - 1


def contents(page: int, value: int, counter: int = 0) -> bytes:
    if value == 0:
        return PAGE.pack(counter, *[0] * 511)
    filler = (((value + index) * 0x9e37_79b9_7f4a_7c15 + page) % 2**64 for index in range(4, 512))
    return PAGE.pack(counter, value, page, MARK, *filler)


@dataclass
class Call:
    id: int
    client: int
    operation: str
    page: int
    value: int = 0
    expected: int = 0
    counter: int = 0
    version: int = 0
    invoked: int = field(default_factory=time.monotonic_ns)

    def saw(self, data: bytes) -> None:
        self.counter, value = struct.unpack_from("<2Q", data)
        self.value = value if data == contents(self.page, value, self.counter) else GARBAGE


class History:
    def __init__(self, path: Path, writer: int) -> None:
        self.writer = writer
        self.ids = itertools.count(1)
        self.lock = threading.Lock()
        self.file = path.open("w", buffering=1)
        self.file.write(f"# pagepool-history 1 writer={writer} machine=local wall_offset_ns=0\n")

    def begin(self, client: int, operation: str, page: int, expected: int = 0) -> Call:
        """A write gets a value of its own. The recorder must live to `end` every call."""
        number = next(self.ids)
        value = self.writer << 40 | number if operation.startswith("write") else 0
        return Call(number, client, operation, page, value, expected)

    def note(self, *words: object) -> None:
        """For the scenario. The checker ignores it."""
        with self.lock:
            print("#", *words, file=self.file)

    def end(self, call: Call, status: str, in_doubt: bool = False) -> None:
        with self.lock:
            print("return", call.id, call.client, call.operation, call.page, call.value, call.expected,
                  call.counter, call.version, status, int(in_doubt), call.invoked, time.monotonic_ns(),
                  file=self.file)
