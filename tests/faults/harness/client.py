"""A recorder process, and its history as it grows.

It may open several clients, which a scenario treats as one.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from tests.faults.harness.process import Process


class Return(NamedTuple):
    operation: str
    page: int
    value: int
    version: int
    status: str
    invoked: int
    returned: int

    @property
    def answered(self) -> bool:
        return self.status in ("ok", "conflict")

    def may_overtake(self, other: "Return") -> bool:
        """Whether this write may have been sent to the other's page while the other waited for a rerun."""
        return ("read" not in (self.operation, other.operation) and self.page == other.page and self != other
                and self.invoked < other.returned and other.invoked < self.returned)


class Client:
    def __init__(self, machine: str, process: Process, history: Path, threads_race: bool = False) -> None:
        """With `threads_race`, its threads write the same pages through one client, and retry."""
        self.threads_race = threads_race
        self.machine = machine
        self.process = process
        self.history = history

    def mark(self) -> int:
        """The present end of the history, for `returns`."""
        return self.history.stat().st_size if self.history.exists() else 0

    def lines(self, since: int = 0, until: int | None = None) -> Iterator[str]:
        """To the present end at most, because on a busy machine a client can write faster than this reads."""
        left = (self.mark() if until is None else until) - since
        if left > 0:
            with self.history.open() as file:
                file.seek(since)
                for line in file:
                    if (left := left - len(line)) < 0:
                        return
                    if line.endswith("\n"):
                        yield line

    def returns(self, since: int = 0, until: int | None = None) -> Iterator[Return]:
        for line in self.lines(since, until):
            if line.startswith("return "):
                _, _, _, operation, page, value, _, _, version, status, _, invoked, returned = line.split()
                yield Return(operation, int(page), int(value), int(version), status, int(invoked),
                             int(returned))

    def status_of(self, answer: Return) -> str:
        """`ambiguous` is `overtaken` if the history shows that cause."""
        is_overtaken = (answer.status == "ambiguous" and self.threads_race
                        and any(other.may_overtake(answer) for other in self.returns()))
        return "overtaken" if is_overtaken else answer.status

    def latest_ms(self) -> float:
        """The most by which a call returned after its deadline while the process was running."""
        return max((int(line.split()[3]) / 1e6 for line in self.lines() if line.startswith("# late ")),
                   default=0)
