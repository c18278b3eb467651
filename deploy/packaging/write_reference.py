"""Writes the lists of commands, settings and metrics in docs/reference, or checks that they are current."""

import argparse
import re
import sys
from collections.abc import Iterator
from pathlib import Path

from help_texts import help_texts, rows

ROOT = Path(__file__).resolve().parents[2]
# Where metrics are made: who serves those of each file, and what the file's own `add` puts before a name.
METRIC_FILES = {
    "src/service/monitoring/directory_pages.cpp": ("Directories", ""),
    "src/service/monitoring/server_pages.cpp": ("Servers, for each shard", "shard_"),
    "src/cli/agent/agent_thread.cpp": ("Agents, for each thread", ""),
    "src/service/monitoring/metrics.cpp": ("Every process", ""),
}
METRIC = re.compile(r'(metrics\.)?\badd\(\s*(kind \+ )?"(\w+)",((?:\s*"[^"]*")+)')
SETTING_SCOPES = {"kPool": "### Pool-wide settings", "kProcess": "### Each process's own"}
SETTINGS_TABLE = "| Setting | Default | Meaning |\n|---|---|---|\n"


def prose(text: str) -> str:
    """Words of the program, which Markdown must not take for a table's bars or for HTML."""
    return re.sub(r"([|<*])", r"\\\1", text)


def commands(program: str) -> Iterator[str]:
    yield ("# Commands\n\nThis is what `pagepool COMMAND --help` and `man pagepool` say. "
           "`make reference` writes it from the program.\n"
           "[Configuration](configuration.md#commands) says how to write sizes and rates.")
    for command in help_texts(program):
        yield f"## {' '.join(command.words) or 'pagepool'}\n\n{prose(command.summary).rstrip('.')}."
        for paragraph in command.paragraphs:
            listed = rows(paragraph)
            if listed is None:
                yield f"```\n{paragraph}\n```"
            elif listed and paragraph.startswith("Subcommands:"):
                yield "\n".join(f"- [`{name}`](#{'-'.join((*command.words, name))}): {prose(meaning)}"
                                for name, meaning in listed)
            elif listed:
                heading = "Option" if paragraph.startswith("Options:") else "Argument"
                yield "\n".join([f"| {heading} | Meaning |\n|---|---|",
                                 *(f"| `{name}` | {prose(meaning)} |" for name, meaning in listed)])


def metrics() -> Iterator[str]:
    yield ("# Metrics\n\nEach process [serves these](watching.md#health-checks-and-metrics) at `/metrics`. "
           "`make reference` writes this page from the sources.\n"
           "A name that ends in `_total` is a counter, and any other a gauge. "
           "Those of the whole pool come only from the leading directory.\n"
           "`KIND` is `job`, `server` or `region`.")
    for file, (heading, prefix) in METRIC_FILES.items():
        lines = [f"## {heading}\n\n| Metric | Meaning |\n|---|---|"]
        for is_direct, by_kind, name, strings in METRIC.findall((ROOT / file).read_text()):
            start = "KIND" if by_kind else "" if is_direct else prefix
            meaning = "".join(re.findall(r'"([^"]*)"', strings))
            lines.append(f"| `pagepool_{start}{name}` | {prose(meaning).rstrip('.')} |")
        yield "\n".join(lines)


def declared(name: str) -> tuple[str, str]:
    """A setting's default and comment."""
    header = (ROOT / "src/protocol/settings.h").read_text()
    [(comment, default)] = re.findall(rf"((?:  ///.*\n)*)  \w+ {name} = (.*);", header)
    if shift := re.fullmatch(r"(\d+)U << (\d+)U", default):
        default = str(int(shift[1]) << int(shift[2]))
    return default, " ".join(comment.replace("///", "").split()).rstrip(".")


def with_settings(page: str) -> str:
    """The names and defaults are the sources'. A meaning is the page's, and at first the source's comment."""
    entries = (ROOT / "src/protocol/setting_entries.cpp").read_text()
    for scope, heading in SETTING_SCOPES.items():
        names = re.findall(rf'\{{"(\w+)", &Settings::\w+,\s+{scope}\b', entries)
        start = page.index(SETTINGS_TABLE, page.index(heading)) + len(SETTINGS_TABLE)
        end = page.index("\n\n", start)
        meanings = dict(re.findall(r"(?m)^\| `(\w+)` \|[^|]*\| (.*) \|$", page[start:end]))
        meanings |= {name: declared(name)[1] for name in names if name not in meanings}
        table = [f"| `{name}` | {declared(name)[0]} | {meaning} |"
                 for name, meaning in meanings.items() if name in names]
        page = page[:start] + "\n".join(table) + page[end:]
    return page


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--folder", type=Path, default=ROOT / "docs/reference")
    parser.add_argument("--check", action="store_true", help="write nothing, and fail if a page is stale")
    arguments = parser.parse_args()
    configuration = arguments.folder / "configuration.md"
    pages = {arguments.folder / "commands.md": "\n\n".join(commands(arguments.program)) + "\n",
             arguments.folder / "metrics.md": "\n\n".join(metrics()) + "\n",
             configuration: with_settings(configuration.read_text())}
    if not arguments.check:
        for page, text in pages.items():
            page.write_text(text)
    elif stale := [page.name for page, text in pages.items() if page.read_text() != text]:
        sys.exit(f"{', '.join(stale)}: out of date. Run `make reference`.")


if __name__ == "__main__":
    main()
