"""Finds where a planted bug goes in the sources.

Line numbers and layout are ignored, so a bug outlives most changes around it. But its place must be the only
one that fits: `patch` would put a bug whose context has gone at its old line number, where it proves nothing.
"""

import re
from collections.abc import Iterable, Iterator
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]


class Misplaced(Exception):
    """The code that a bug changes has itself changed."""


class Edit(NamedTuple):
    file: str
    right: str
    wrong: str
    # The text around `right`, which is used as far as it is still there.
    above: str = ""
    below: str = ""

    def apply(self, source: str) -> str:
        for above, below in ((self.above, self.below), (self.above, ""), ("", self.below), ("", "")):
            letters = "".join((above + self.right + below).split())
            places = list(re.finditer(r"\s*".join(map(re.escape, letters)), source)) if letters else []
            if len(places) == 1:
                return source[:places[0].start()] + above + self.wrong + below + source[places[0].end():]
        raise Misplaced(f"{self.file} must have {(self.right or self.above).strip()!r} exactly once")


def edits_in(patch: str) -> Iterator[Edit]:
    """One for each hunk of a unified diff."""
    def text(lines: Iterable[str], marks: str) -> str:
        return "".join(line[1:] + "\n" for line in lines if line[0] in marks)

    def context(lines: Iterable[str]) -> int:
        return len(list(takewhile(lambda line: line[0] == " ", lines)))

    for part in re.split(r"(?m)^--- a/.*\n\+\+\+ b/", patch)[1:]:
        file, *hunks = re.split(r"(?m)^@@.*\n", part)
        for hunk in hunks:
            lines = [line or " " for line in hunk.splitlines()]
            first, end = context(lines), len(lines) - context(reversed(lines))
            yield Edit(file.split()[0], text(lines[first:end], " -"), text(lines[first:end], " +"),
                       text(lines[:first], " "), text(lines[end:], " "))


def changed_sources(name: str, edits: Iterable[Edit]) -> dict[str, str]:
    """The text of each file that the bug `name` touches."""
    sources: dict[str, str] = {}
    try:
        for edit in edits:
            sources[edit.file] = edit.apply(sources.get(edit.file) or (ROOT / edit.file).read_text())
    except (Misplaced, FileNotFoundError) as error:
        raise Misplaced(f"{name} no longer applies: {error}") from None
    if not sources:
        raise Misplaced(f"{name} changes nothing")
    return sources
