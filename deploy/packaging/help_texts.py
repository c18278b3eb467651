"""What the program's --help says of itself and of each subcommand."""

import re
import socket
import subprocess
from collections.abc import Iterator
from typing import NamedTuple

LISTS = ("Positionals:", "Options:", "Subcommands:")
# CLI11 begins each meaning in this column, on the next line if the name is too long.
MEANING_COLUMN = 30


class Help(NamedTuple):
    words: tuple[str, ...]
    summary: str
    paragraphs: list[str]


def rows(paragraph: str) -> list[tuple[str, str]] | None:
    """The names and meanings in a list, or None for running text."""
    heading, *entries = re.split(r"\n(?=  \S)", paragraph)
    if heading not in LISTS:
        return None
    found = []
    for entry in entries:
        cut = entry.find("\n") if "\n" in entry else MEANING_COLUMN
        name = entry[:cut].strip()
        if name == f"--name TEXT={socket.gethostname()}":
            name = "--name TEXT=HOSTNAME"
        found.append((name, entry[cut:].strip()))
    return found


def help_texts(program: str, *words: str) -> Iterator[Help]:
    """Options that all commands share are left out of all but the first."""
    text = subprocess.run([program, *words, "--help"], check=True, capture_output=True, text=True).stdout
    summary, _, rest = text.partition("\n")
    if words:
        rest = re.sub(r"^  (-h,--help|--config|--json) .*\n", "", rest, flags=re.M)
    yield Help(words, summary, [part.strip() for part in rest.split("\n\n") if part.strip()])
    listed = text.partition("\nSubcommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  (\S+)", listed, re.M):
        yield from help_texts(program, *words, name)
