"""What a benchmark needs of any store."""

from typing import Protocol

from harness.machine import Cores
from harness.processes import Command


class Store(Protocol):
    cores: Cores

    def load_command(self) -> Command:
        """The generator, aimed at this store."""

    def pids(self) -> list[int]:
        """Every process whose CPU counts against the store."""
