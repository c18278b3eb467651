"""The list of open bugs, which has a file for each, and the pages that are made from it."""

import re
import tomllib
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

FOLDER = Path(__file__).parent
LONGEST_TEXT = 160
ROOT = FOLDER.parents[1]
SECTION = re.compile(r"(?s)(?<=<!-- From tests/open_bugs/list -->\n).*?(?=<!-- End of the list -->)")
# The folders of `list`, worst first.
HEADINGS = {
    "losses": "Lost data and wrong answers",
    "hangs": "Crashes and hangs",
    "outages": "The pool does not heal, or causes an outage",
    "other": "Other broken promises",
}


class Bug(NamedTuple):
    kind: str
    name: str
    text: str  # What a user would see, and when. It is the bug's line in the README.
    likelihood: str = "Not known."
    remedy: str = "No way around it is known."
    has_case: bool = True
    is_slow: bool = False  # Its case takes minutes, so CI leaves it out.
    memory_gib: float = 2

    @property
    def module(self) -> str:
        return self.name.replace("-", "_")


def open_bugs() -> list[Bug]:
    kinds = list(HEADINGS)
    files = sorted(FOLDER.glob("list/*/*.toml"), key=lambda file: (kinds.index(file.parent.name), file))
    return [Bug(file.parent.name, file.stem, **tomllib.loads(file.read_text())) for file in files]


def line_of(bug: Bug) -> str:
    if len(bug.text) > LONGEST_TEXT:
        raise ValueError(f"{bug.name}: keep `text` to {LONGEST_TEXT} characters, and use `likelihood`")
    return f"- {bug.text}"


def one_line_each(bugs: list[Bug]) -> list[str]:
    """The losses are in full view, and each other kind is folded."""
    kinds = {kind: [line_of(bug) for bug in bugs if bug.kind == kind] for kind in HEADINGS}
    lines = ["", "No open bug is known to lose data or to give a wrong answer."]
    if losses := kinds.pop("losses"):
        lines = ["", "These open bugs can lose data or give a wrong answer:", "", *losses]
    for kind, members in kinds.items():
        if members:
            lines += ["", f"<details><summary>{HEADINGS[kind]}</summary>", "", *members, "", "</details>"]
    return lines


def every_bug(bugs: list[Bug]) -> list[str]:
    lines = []
    for kind, members in groupby(bugs, lambda bug: bug.kind):
        lines += ["", f"## {HEADINGS[kind]}", ""]
        for bug in members:
            test = f"`{bug.name}`" if bug.has_case else "none yet"
            lines += [line_of(bug), f"  - *How likely:* {bug.likelihood}",
                      f"  - *What to do:* {bug.remedy}", f"  - *Test:* {test}"]
    return lines


PAGES = {"README.md": one_line_each, "docs/known-issues.md": every_bug}


def page_for(bugs: list[Bug], page: str) -> str:
    section = "\n".join(PAGES[page](bugs)) + "\n\n"
    text, places = SECTION.subn(lambda _: section, (ROOT / page).read_text())
    if places != 1:
        raise ValueError(f"{page} has no place for the known issues")
    return text


def write_pages(bugs: list[Bug]) -> None:
    for page in PAGES:
        (ROOT / page).write_text(page_for(bugs, page))


def disagreements(bugs: list[Bug], cases: set[str]) -> list[str]:
    listed = {bug.module for bug in bugs if bug.has_case}
    found = [f"{name} is listed and has no case" for name in sorted(listed - cases)]
    found += [f"{name} has a case and is not listed" for name in sorted(cases - listed)]
    stale = [page for page in PAGES if page_for(bugs, page) != (ROOT / page).read_text()]
    return found + [f"{page} does not list the open bugs: run `make known-issues`" for page in stale]


def cases_on_disk() -> set[str]:
    return {file.stem for file in (FOLDER / "cases").glob("*.py")} - {"__init__"}
