"""What the queue runs, and what comes of it."""

import os
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "pagepool"
# In a command, this stands for the folder that has the logs of the job's group.
LOGS = "{logs}"


class Kind(Enum):
    BUILD = "shares the cores with other builds, and may use the network"
    UNTIMED = "only computes"
    TIMED = "runs real processes against real deadlines"
    SCENARIO = "is timed, and its etcd needs a quiet disk"
    ALONE = "judges a rate or a tail, and gets every core"


@dataclass(frozen=True)
class Job:
    group: str
    title: str
    command: list[str]
    kind: Kind
    # With none of its own, it runs on all.
    cores: int = 1
    # A guess, for a job that times.txt lacks.
    seconds: float = 1
    most_seconds: float = 3600
    directory: Path = ROOT
    environment: dict[str, str] = field(default_factory=dict)
    # Output that matches means that the test skipped itself.
    skip_pattern: str = ""
    # A folder that is in memory while the job runs, for a job that writes much and keeps none of it.
    scratch: Path | None = None
    # A hash of all that its result depends on. A job that has passed with this hash is not run again.
    inputs: str = ""
    # The file that defines it, and its name there if the file has several.
    source: str = ""
    symbol: str = ""

    @property
    def name(self) -> str:
        return f"{self.group}/{self.title}"


class Verdict(Enum):
    PASSED = "ok"
    REMEMBERED = "cached"
    SKIPPED = "skipped"
    FAILED = "FAILED"
    HUNG = "HUNG"
    WARNING = "warning"


FAILURES = (Verdict.FAILED, Verdict.HUNG)


@dataclass(frozen=True)
class Result:
    job: Job
    verdict: Verdict
    log: Path
    # From the start of the run.
    began: float = 0
    seconds: float = 0
    cores: int = 0
    # How long its cores were busy, and how long a hypervisor kept them from running, added up.
    cpu_seconds: float = 0
    stolen_seconds: float = 0

    @property
    def failed(self) -> bool:
        return self.verdict in FAILURES

    def output(self) -> str:
        return self.log.read_text(errors="replace")
