"""Calls libpagepool.so. A batch has several writes to one hot page, which the library combines."""

import ctypes
import random
from collections.abc import Sequence
from ctypes import byref, c_bool, c_char, c_int64, c_size_t, c_uint8, c_uint32, c_uint64, c_void_p

from tests.faults.harness.pool import REGION
from tests.faults.harness.waiting import require
from tests.faults.interfaces.history import PAGE, Call, History, contents

OPERATIONS = ["read", "write", "write_if", "fetch_add"]


class Region(ctypes.Structure):
    _fields_ = [("id", c_uint32), ("pages", c_uint64), ("name", c_char * 256)]


class Request(ctypes.Structure):
    _fields_ = [("operation", c_uint8), ("region", c_uint32), ("page", c_uint64), ("into", c_void_p),
                ("source", c_void_p), ("operand", c_uint64), ("offset", c_uint32), ("timeout_us", c_int64),
                ("user", c_void_p), ("status", c_uint8), ("in_doubt", c_bool), ("version", c_uint64),
                ("previous", c_uint64), ("ticket", c_uint64)]


Completion = ctypes.CFUNCTYPE(None, c_void_p)


class ThroughC:
    threads = 1

    def __init__(self, history: History, hot_pages: Sequence[int]) -> None:
        self.history = history
        self.hot_pages = hot_pages
        self.versions: dict[int, int] = {}
        self.library = ctypes.CDLL("libpagepool.so")
        self.library.pagepool_status_name.restype = ctypes.c_char_p
        self.library.pagepool_resolvable.restype = c_bool
        self.client, self.region = c_void_p(), Region()
        self.call("connect", None, byref(self.client))
        self.call("open_region", self.client, REGION.encode(), byref(self.region))

    def call(self, name: str, *arguments: object) -> None:
        status = c_uint8(self.library[f"pagepool_{name}"](*arguments)).value
        require(status == 0, f"pagepool_{name} gave status {status}")

    def step(self, thread: int) -> None:
        hot = random.choice(self.hot_pages)
        pages = [hot if random.random() < 0.8 else random.randrange(self.region.pages) for _ in range(16)]
        calls = [self.history.begin(thread, operation, page, self.versions.get(page, 0))
                 for operation, page in zip(random.choices(OPERATIONS, [3, 10, 1, 1], k=len(pages)), pages)]
        buffers = [ctypes.create_string_buffer(contents(call.page, call.value), PAGE.size) for call in calls]
        open_calls = [(call, self.describe(call, ctypes.addressof(buffer)))
                      for call, buffer in zip(calls, buffers)]
        # When answers are lost, the rest still have time to be combined and sent.
        for _, request in open_calls[:len(calls) // 2]:
            request.timeout_us = 30_000
        while open_calls:
            requests = (Request * len(open_calls))(*(request for _, request in open_calls))
            self.run(requests)
            open_calls = [(call, request) for (call, _), request in zip(open_calls, requests)
                          if self.record(call, request)]

    def describe(self, call: Call, buffer: int) -> Request:
        operand = {"write_if": call.expected, "fetch_add": 1}.get(call.operation, 0)
        return Request(OPERATIONS.index(call.operation), self.region.id, call.page, buffer, buffer, operand)

    def run(self, requests: "ctypes.Array[Request]") -> None:
        if random.random() < 0.5:
            self.library.pagepool_run_batch(self.client, requests, c_size_t(len(requests)))
            return
        completed: list[int] = []
        done, started = Completion(completed.append), c_size_t()
        self.call("submit", self.client, requests, c_size_t(len(requests)), done, byref(started))
        self.call("flush", self.client)
        require(sorted(completed) == list(map(ctypes.addressof, requests)), "not one completion for each")

    def record(self, call: Call, request: Request) -> bool:
        """Returns whether to run it again."""
        status = self.library.pagepool_status_name(request.status).decode()
        call.version = self.versions[call.page] = request.version
        call.counter = request.previous
        if call.operation == "read":
            call.saw(ctypes.string_at(request.into, PAGE.size))
        self.history.end(call, status, request.in_doubt)
        if status == "lease_expired":
            self.call("renew", self.client)
        return bool(self.library.pagepool_resolvable(byref(request)))
