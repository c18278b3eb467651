"""Moves the files of changes/ into the unreleased section of CHANGELOG.md, and marks that as released."""

import sys
from pathlib import Path

HEADINGS = {"upgrade": "To upgrade", "added": "Added", "fixed": "Fixed"}
POINTER = "Until the release, each entry is a file in [changes](changes).\n"


def item(file: Path) -> str:
    """Its links now start at the root."""
    return "- " + " ".join(file.read_text("utf-8-sig").split()).replace("](../../", "](") + "\n"


def main() -> None:
    changelog = Path("CHANGELOG.md")
    before, pointer, after = changelog.read_text().partition(POINTER)
    if not pointer:
        sys.exit(f"{changelog} has no unreleased section with the line: {POINTER}")
    files = {heading: sorted(Path("changes", kind).glob("*.md")) for kind, heading in HEADINGS.items()}
    sections = [f"### {heading}\n\n" + "".join(map(item, each)) for heading, each in files.items() if each]
    changelog.write_text(before.replace(" (unreleased)", "") + "\n".join(sections) + after)
    for each in files.values():
        for file in each:
            file.unlink()


if __name__ == "__main__":
    main()
