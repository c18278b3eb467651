"""Threads share one client of the Python package, and finish writes in doubt with retry()."""

import random
from collections.abc import Callable, Sequence
from functools import partial

import pagepool

from tests.faults.harness.pool import REGION
from tests.faults.interfaces.history import PAGE, Call, History, contents

# Where the history puts the pages of the region `counters`.
FIRST_COUNTER = 1 << 32


class ThroughPython:
    threads = 4

    def __init__(self, history: History, hot_pages: Sequence[int]) -> None:
        self.history = history
        self.hot_pages = list(hot_pages)
        self.versions: dict[int, int] = {}
        self.client = pagepool.Client()
        self.region = self.client.open_region(REGION)
        self.counters = self.client.open_region("counters")

    def step(self, thread: int) -> None:
        operation = random.choice(["read", "write", "write_if", "fetch_add"])
        if operation == "fetch_add":
            page = random.randrange(self.counters.pages)
            call = self.history.begin(thread, operation, FIRST_COUNTER + page)
            return self.finish([call], partial(self.counters.fetch_add, page, 0, 1), bytearray())
        pages = list({*random.sample(self.hot_pages, 2), random.randrange(self.region.pages)})
        expected = [self.versions.get(page, 0) for page in pages]
        calls = [self.history.begin(thread, operation, *both) for both in zip(pages, expected)]
        data = bytearray().join(contents(call.page, call.value) for call in calls)
        accesses: dict[str, Callable[[], list[int]]] = {
            "read": partial(self.region.read_many, pages, data),
            "write": partial(self.region.write_many, pages, data),
            "write_if": partial(self.region.write_if_many, pages, data, expected),
        }
        self.finish(calls, accesses[operation], data)

    def finish(self, calls: list[Call], access: Callable[[], int | list[int]], data: bytearray) -> None:
        """Only the last outcome is recorded, because retry() also sends what was refused again."""
        statuses: Sequence[str] = ["ok"] * len(calls)
        in_doubt = False
        while True:
            try:
                result = access()
                # Only additions touch a counter, so its version is its count.
                versions: Sequence[int] = [result + 1] if isinstance(result, int) else result
                break
            except pagepool.Error as error:
                if isinstance(error, pagepool.LeaseExpired):
                    self.client.renew()
                if not error.resolvable:
                    statuses, versions, in_doubt = error.statuses, error.versions, error.in_doubt
                    break
                access = error.retry
        for index, (call, status, version) in enumerate(zip(calls, statuses, versions)):
            call.version = self.versions[call.page] = version
            if call.operation == "fetch_add":
                call.counter = max(version - 1, 0)
            elif call.operation == "read":
                call.saw(bytes(data[index * PAGE.size:(index + 1) * PAGE.size]))
            self.history.end(call, status, in_doubt and status not in ("retry", "unavailable", "ambiguous"))
