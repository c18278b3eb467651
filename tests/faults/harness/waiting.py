import time
from collections.abc import Callable
from datetime import datetime
from typing import TypeVar

T = TypeVar("T")

# Long enough for a small, busy machine. Only a pool that is stuck takes this long.
PATIENCE = 60.0


class Failure(Exception):
    """The pool broke a promise, or the scenario did not reach what it is for."""


def require(condition: object, failure: str) -> None:
    if not condition:
        raise Failure(failure)


def wait_for(what: str, probe: Callable[[], T | None], interval: float = 0.05) -> T:
    """Returns the first true value that `probe` gives."""
    deadline = time.monotonic() + PATIENCE
    while not (found := probe()):
        require(time.monotonic() < deadline, f"waited {PATIENCE:.0f} s for {what}")
        time.sleep(interval)
    return found


def log(line: str) -> None:
    """Stamped with both the servers' clock and that of the histories."""
    print(datetime.now().time().isoformat("milliseconds"), time.monotonic_ns(), line, flush=True)
