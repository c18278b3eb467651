"""Finds in processes' logs what must fail any test, as has_report() in program.h does for tests in C++."""

import re
from collections.abc import Iterable
from pathlib import Path

# TSan reports and carries on, and a daemon that is then killed has no exit code to show for it.
SIGNS = re.compile("^.*(?:Sanitizer|runtime error:|broken invariant|terminate called).*", re.MULTILINE)


def reports_in(logs: Iterable[Path]) -> list[str]:
    """The first line of the first report in each."""
    found = ((log, SIGNS.search(log.read_text(errors="replace"))) for log in sorted(logs))
    return [f"{log.name}: {sign[0]}" for log, sign in found if sign]
