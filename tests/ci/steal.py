"""A hypervisor can keep this machine's cores from running, which makes timed jobs fail."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

# Of the cores' time. Scenarios passed at a tenth, and one in fifteen failed at a half.
MOST_STOLEN = 0.25
WINDOW_SECONDS = 5
# Linux shares a core between sessions first, so the loops' session gives way too. They end with process $0.
LOOPS = """echo 19 >/proc/self/autogroup
           for core; do
             taskset -c $core nice -n 19 chrt --idle 0 sh -c 'while :; do :; done' &
           done
           while kill -0 $0; do sleep 1; done; kill 0"""


@contextmanager
def kept_awake(cores: list[int]) -> Iterator[None]:
    """On a busy host, a core that has gone idle waits long to run again. One that spins is left alone."""
    with subprocess.Popen(["sh", "-c", LOOPS, *map(str, [os.getpid(), *cores])],
                          start_new_session=True) as loops:
        try:
            yield
        finally:
            os.killpg(loops.pid, signal.SIGKILL)


def seconds_of(cores: list[int]) -> tuple[float, float]:
    """How long they have been busy, except at a low priority, and how long stolen.

    A job's own accounts would miss the daemons that it kills.
    """
    rows = {name: ticks for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user, _, system, _, _, interrupts, soft_interrupts, stolen, *_ = (
        sum(map(int, column)) / 100 for column in zip(*(rows[f"cpu{core}"] for core in cores)))
    return user + system + interrupts + soft_interrupts, stolen


class Watch:
    """The cores must be kept awake, since an idle one shows nothing."""

    def __init__(self, cores: list[int], patience: float) -> None:
        """`patience` is how many seconds it may hold jobs back, in all."""
        self.cores = cores
        self.patience = patience
        self._since, self._stolen = time.monotonic(), seconds_of(cores)[1]

    def _is_stolen(self) -> bool:
        since, before = self._since, self._stolen
        self._since, self._stolen = time.monotonic(), seconds_of(self.cores)[1]
        return self._stolen - before > MOST_STOLEN * len(self.cores) * (self._since - since)

    def wait_for_calm(self, pause: Callable[[float], None]) -> None:
        since = time.monotonic()
        if self.patience <= 0 or since - self._since < WINDOW_SECONDS or not self._is_stolen():
            return
        while time.monotonic() - since < self.patience:
            pause(WINDOW_SECONDS)
            if not self._is_stolen():
                break
        held = time.monotonic() - since
        self.patience -= held
        print(f"A hypervisor was taking the cores, so no job started for {held:.0f} s.", flush=True)
