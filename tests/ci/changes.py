"""What the working tree has changed since a commit, and which tests that touches."""

import re
import subprocess
from collections import Counter
from functools import cached_property
from pathlib import Path

from tests.ci.catalog import GOOGLE_TEST
from tests.ci.jobs import ROOT, Job

# A commit with more files than this says little about which of them belong together.
MOST_FILES_A_COMMIT = 40


def definitions(text: str) -> list[str]:
    """For each line, the test or function that it belongs to, or "". It relies on the formatters' layout."""
    lines = text.splitlines()
    owner, owners = "", []
    for line, following in zip(lines, [*lines[1:], ""]):
        if test := GOOGLE_TEST.match(line + following):
            owner = f"{test[1]}.{test[2]}"
        elif function := re.match(r"def (\w+)", line):
            owner = function[1]
        elif re.match(r"\w", line):
            owner = ""
        owners.append(owner)
    return owners


class Changes:
    def __init__(self, base: str, root: Path = ROOT) -> None:
        self.base = base
        self.root = root
        self._new = self._git("ls-files", "-z", "--others", "--exclude-standard").split("\0")
        self.files = {*self._git("diff", "-z", "--name-only", base).split("\0"), *self._new} - {""}
        self._symbols: dict[str, set[str]] = {}

    def _git(self, *words: str) -> str:
        return subprocess.check_output(["git", *words], cwd=self.root, text=True)

    def symbols_in(self, file: str) -> set[str]:
        """The tests and functions whose own text has changed."""
        if file not in self._symbols:
            owners = definitions((self.root / file).read_text())
            difference = self._git("diff", "-U0", self.base, "--", file)
            hunks = re.findall(r"(?m)^@@ \S+ \+(\d+)(?:,(\d+))?", difference)
            touched = [owner for first, count in hunks
                       for owner in owners[max(int(first) - 1, 0):][:max(int(count or 1), 1)]]
            self._symbols[file] = set(owners if file in self._new else touched)
        return self._symbols[file]

    def include(self, job: Job) -> bool:
        if job.symbol:
            return job.source in self.files and job.symbol in self.symbols_in(job.source)
        return any(Path(file).is_relative_to(job.source) for file in self.files) if job.source else False

    @cached_property
    def companions(self) -> Counter[str]:
        """How often each file has been committed together with the changed code."""
        code = [file for file in self.files if not file.startswith("tests/") and not file.endswith(".md")]
        log = code and self._git("log", "--format=%x00", "--name-only", "--full-diff", self.base, "--", *code)
        commits = [commit.split() for commit in (log or "").split("\0")]
        return Counter(file for files in commits if len(files) <= MOST_FILES_A_COMMIT for file in files)
