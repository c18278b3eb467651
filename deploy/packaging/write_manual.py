"""Usage: write_manual.py PROGRAM PAGE. Writes pagepool(1) from the program's own --help."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

from help_texts import help_texts, rows


def escaped(text: str) -> str:
    text = text.replace("\\", r"\e").replace("-", r"\-").replace("'", r"\(aq")
    return re.sub(r"^\.", r"\\&.", text, flags=re.M)


def paragraph(text: str) -> Iterator[str]:
    listed = rows(text)
    if listed is None:
        yield f".PP\n.nf\n{escaped(text)}\n.fi"
    for name, meaning in listed or []:
        yield f".TP\n\\fB{escaped(name)}\\fR\n{escaped(meaning)}"


def sections(program: str) -> Iterator[str]:
    for command in help_texts(program):
        yield f'.SH "{escaped(" ".join(command.words).upper()) or "DESCRIPTION"}"\n{escaped(command.summary)}'
        for text in command.paragraphs:
            yield from paragraph(text)


def main(program: str, page: str) -> None:
    lines = [".TH PAGEPOOL 1", ".SH NAME", r"pagepool \- run and steer a cluster memory pool",
             *sections(program), '.SH "SEE ALSO"', "The manual in /usr/share/doc/pagepool."]
    Path(page).write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    main(*sys.argv[1:])
