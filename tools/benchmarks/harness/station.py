"""One machine's part in a pool that spans many. Its processes outlive the script that started them."""

import gzip
import json
import os
import signal
import subprocess
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import machine, processes
from harness.pool import PROGRAM

RECORDS = "records.jsonl.gz"


@dataclass
class Station:
    config: Path
    folder: Path  # For its logs, process ids and records. Its name stands for the machine in reports.

    def command(self, *words: object) -> processes.Command:
        return [PROGRAM, *words, "--config", self.config]

    def call(self, *words: object) -> Any:
        return json.loads(processes.run(self.command(*words, "--json"), machine.ALLOWED))

    def is_well(self) -> bool:
        """Every page has two copies, and every server that has not been evicted is heard."""
        try:
            status = self.call("status")
        except processes.Failure:
            return False
        return bool(status["every_page_has_two_copies"]) and all(
            server["in_touch"] for server in status["servers"] if server["state"] == "up")

    def start(self, kind: str, name: str, *options: object) -> None:
        with (self.folder / f"{kind}.{name}.log").open("a") as log:
            started = subprocess.Popen(list(map(str, self.command(kind, *options))), stdin=subprocess.DEVNULL,
                                       stdout=log, stderr=log, env=behind(name))
        (self.folder / f"{kind}.{name}.pid").write_text(str(started.pid))

    def pids(self, kind: str) -> dict[str, int]:
        """By their names."""
        files = sorted(self.folder.glob(f"{kind}.*.pid"))
        return {file.stem.partition(".")[2]: int(file.read_text()) for file in files}

    def kill(self, kind: str, name: str) -> None:
        with suppress(ProcessLookupError):
            os.kill(self.pids(kind)[name], signal.SIGKILL)
        (self.folder / f"{kind}.{name}.pid").unlink()

    def record(self, kind: str, **figures: object) -> None:
        line = json.dumps({"kind": kind, "machine": self.folder.name, **figures}) + "\n"
        # In one write, since several steps may run at once.
        with (self.folder / RECORDS).open("ab", buffering=0) as file:
            file.write(gzip.compress(line.encode()))


def behind(agent: str) -> dict[str, str]:
    """The environment of that agent, and of its guests."""
    return {**os.environ, "PAGEPOOL_AGENT": agent}


def await_multiple(seconds: int) -> int:
    """Machines act together by their clocks. Returns the time for which it waited."""
    moment = (int(time.time()) // seconds + 1) * seconds
    time.sleep(max(0, moment - time.time()))
    return moment


def records_under(folders: Sequence[Path]) -> list[dict[str, Any]]:
    return [json.loads(line) for folder in folders for file in folder.rglob(RECORDS)
            for line in gzip.decompress(file.read_bytes()).splitlines()]
