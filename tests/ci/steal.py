"""Notices when a hypervisor keeps this machine's cores from running, which makes timed jobs fail."""

import subprocess
import time
from pathlib import Path

# Of the time that the cores wanted. Scenarios passed at a tenth, and one in fifteen failed at a half.
MOST_STOLEN = 0.25
WINDOW_SECONDS = 5
PAUSE_SECONDS = 15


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

    def is_alarmed(self) -> bool:
        return self.patience > 0 and time.monotonic() - self._since >= WINDOW_SECONDS and self._is_stolen()

    def wait_for_calm(self, since: float) -> None:
        """Nothing else may be running. Only a busy core can be stolen, so each look keeps them all busy."""
        while time.monotonic() - since < self.patience:
            self._start_window()
            spin = ["timeout", str(WINDOW_SECONDS), "sh", "-c", "while :; do :; done"]
            for loop in [subprocess.Popen(["taskset", "-c", str(core), *spin]) for core in self.cores]:
                loop.wait()
            if not self._is_stolen():
                break
            time.sleep(PAUSE_SECONDS)
        held = time.monotonic() - since
        self.patience -= held
        print(f"A hypervisor was taking the cores, so no job started for {held:.0f} s.", flush=True)
