"""The list of open bugs, and the README's section that is made from it."""

import re
import textwrap
import tomllib
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

FOLDER = Path(__file__).parent
README = FOLDER.parents[1] / "README.md"
SECTION = re.compile(r"(?s)(?<=<!-- From tests/open_bugs/bugs.toml -->\n).*?(?=\n## )")


class Bug(NamedTuple):
    group: str
    name: str
    text: str
    has_case: bool = True
    memory_gib: float = 2

    @property
    def module(self) -> str:
        return self.name.replace("-", "_")


def open_bugs() -> list[Bug]:
    groups = tomllib.loads((FOLDER / "bugs.toml").read_text())
    return [
        Bug(group, name, **({"text": entry} if isinstance(entry, str) else entry))
        for group, entries in groups.items()
        for name, entry in entries.items()
    ]


def known_issues(bugs: list[Bug]) -> str:
    lines = []
    for group, members in groupby(bugs, lambda bug: bug.group):
        lines += ["", f"### {group}", ""]
        for bug in members:
            mark = f"`{bug.name}`" if bug.has_case else "No test yet."
            lines += textwrap.wrap(
                f"- {bug.text} {mark}", 160, subsequent_indent="  ", break_on_hyphens=False
            )
    return "\n".join(lines or ["", "None."]) + "\n"


def readme_for(bugs: list[Bug], readme: str) -> str:
    text, places = SECTION.subn(lambda _: known_issues(bugs), readme)
    if places != 1:
        raise ValueError("the README has no place for the known issues")
    return text


def disagreements(bugs: list[Bug], readme: str, cases: set[str]) -> list[str]:
    listed = {bug.module for bug in bugs if bug.has_case}
    found = [f"{name} is listed and has no case" for name in sorted(listed - cases)]
    found += [f"{name} has a case and is not listed" for name in sorted(cases - listed)]
    if readme_for(bugs, readme) != readme:
        found.append("the README's known issues are not those of bugs.toml: run `make known-issues`")
    return found


def cases_on_disk() -> set[str]:
    return {file.stem for file in (FOLDER / "cases").glob("*.py")} - {"__init__"}
