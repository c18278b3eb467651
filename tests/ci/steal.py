"""A hypervisor whose host is full takes more of this machine's time, the more of it the machine asks for."""

import time
from collections.abc import Callable
from pathlib import Path

# Of the time that the cores wanted. Scenarios pass at a tenth, and one in five fails at a half.
MOST_STOLEN = 0.2
WINDOW_SECONDS = 3


def seconds_of(cores: list[int]) -> tuple[float, float]:
    """How long they have been busy, and stolen. A job's own accounts would miss the daemons that it kills."""
    rows = {name: ticks for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user, nice, system, _, _, interrupts, soft_interrupts, stolen, *_ = (
        sum(map(int, column)) / 100 for column in zip(*(rows[f"cpu{core}"] for core in cores)))
    return user + nice + system + interrupts + soft_interrupts, stolen


def wait_for_room(cores: list[int], run_on: Callable[[float], bool], latest: float) -> None:
    """Returns once the running jobs have had a window with little stolen, or have ended, or at `latest`.

    `run_on` waits that many seconds for those jobs, and says whether any is left.
    """
    while time.monotonic() < latest:
        before = seconds_of(cores)
        if not run_on(WINDOW_SECONDS):
            return
        busy, stolen = (now - then for now, then in zip(seconds_of(cores), before))
        if stolen <= MOST_STOLEN * (busy + stolen):
            return
