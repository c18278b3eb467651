"""Notices when a hypervisor keeps this machine's cores from running, which makes timed jobs fail."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

# Of the time that the cores wanted. Scenarios passed at a tenth, and one in fifteen failed at a half.
MOST_STOLEN = 0.25
WINDOW_SECONDS = 5
PAUSE_SECONDS = 5


def seconds_of(cores: list[int]) -> tuple[float, float]:
    """How long they have been busy, and stolen. A job's own accounts would miss the daemons that it kills."""
    rows = {name: ticks for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user, nice, system, _, _, interrupts, soft_interrupts, stolen, *_ = (
        sum(map(int, column)) / 100 for column in zip(*(rows[f"cpu{core}"] for core in cores)))
    return user + nice + system + interrupts + soft_interrupts, stolen


class Watch:
    def __init__(self, cores: list[int], patience: float) -> None:
        """`patience` is how many seconds it may hold jobs back, in all."""
        self.cores = cores
        self.patience = patience
        self._start_window()

    def _start_window(self) -> None:
        self._since, self._before = time.monotonic(), seconds_of(self.cores)

    def _is_stolen(self) -> bool:
        busy, stolen = (now - then for now, then in zip(seconds_of(self.cores), self._before))
        self._start_window()
        return stolen > MOST_STOLEN * (busy + stolen)

    def _spin(self) -> None:
        """Only a busy core can be stolen."""
        spin = ["timeout", str(WINDOW_SECONDS), "sh", "-c", "while :; do :; done"]
        for loop in [subprocess.Popen(["taskset", "-c", str(core), *spin]) for core in self.cores]:
            loop.wait()

    def wait_for_calm(self, run_on: Callable[[float], bool]) -> None:
        """`run_on` waits that many seconds for the jobs that have started, and says whether any is left."""
        since = time.monotonic()
        if self.patience <= 0 or since - self._since < WINDOW_SECONDS or not self._is_stolen():
            return
        while time.monotonic() - since < self.patience:
            if not run_on(WINDOW_SECONDS):
                time.sleep(PAUSE_SECONDS)
                self._start_window()
                self._spin()
            if not self._is_stolen():
                break
        held = time.monotonic() - since
        self.patience -= held
        print(f"A hypervisor was taking the cores, so no job started for {held:.0f} s.", flush=True)
