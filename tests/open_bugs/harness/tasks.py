"""Programs in Python that a case talks with, line by line."""

import os
import subprocess
import sys
from collections.abc import Sequence

from tests.open_bugs.harness.checks import require

PRELUDE = """
import os, sys, pagepool
from tests.open_bugs.harness.calls import status_of, survey
def wait(): return sys.stdin.readline() or os._exit(0)  # In silence, so that the verdict stays the last line.
"""
# Joins under a name, and then does nothing.
IDLE = "client = pagepool.Client(name=sys.argv[1]); print('ready'); wait()"


class Task:
    """Its code may use what PRELUDE imports, and `wait()` returns at each `tell`."""

    def __init__(self, code: str, *words: object, prefix: Sequence[str] = (), **environment: str):
        self.process = subprocess.Popen(
            [*prefix, sys.executable, "-B", "-u", "-c", PRELUDE + code, *map(str, words)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env={**os.environ, **environment})

    def hear(self) -> str:
        assert self.process.stdout
        line: str = self.process.stdout.readline()
        require(line != "", "a task has ended")
        return line.strip()

    def ready(self) -> "Task":
        require(self.hear() == "ready", "a task did not start")
        return self

    def tell(self) -> None:
        print(file=self.process.stdin, flush=True)

    def ask(self) -> str:
        self.tell()
        return self.hear()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
