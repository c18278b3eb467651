"""Follows each page of the guide on a pool of its own, as a reader would.

A page's `sh` and `python` blocks run in order, in one shell. Each command must succeed, unless its comment is
`# fails`. The lines of its `text` blocks and `# prints` comments must be printed in that order, where `...`
stands for anything. Indented commands are for real machines, so only their options are checked.
"""

import gzip
import os
import re
import shlex
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from examples.demo.programs import Workshop, run
from examples.demo.tutorial import fetch_reads

from .conftest import PATIENT_SETTINGS
from .guide import CHECKOUT, blocks

GUIDE = CHECKOUT / "docs/guide"
BLOCK = re.compile(r"(?ms)^```(sh|python|text)\n(.*?)^```")
Follow = Callable[[str], list[str]]


def steps_and_outputs(page: str) -> tuple[str, list[str]]:
    steps, outputs = [], []
    for language, text in BLOCK.findall(page):
        if language == "text":
            outputs += text.splitlines()
        elif language == "sh":
            steps.append(re.sub(r"(?m)^(.*?) +# fails$", r"if \1; then exit 1; fi", text))
        elif excerpt := re.fullmatch(r"(?s)# From (\S+)\n(.*)", text):
            assert excerpt[2] in (CHECKOUT / excerpt[1]).read_text()
        else:
            steps.append(f"{sys.executable} - <<'END'\n{text}END\n")
            outputs += re.findall(r"# prints (.*)", text)
    return "".join(steps), outputs


@pytest.fixture
def follow(workshop: Workshop, tmp_path: Path) -> Follow:
    """Follows a page in a stand-in for a built clone, and gives what is wrong with it."""
    build, folder = tmp_path / "build", tmp_path / "pool"
    build.mkdir()
    (build / "python").symlink_to(workshop.build / "python")
    (tmp_path / "docs").symlink_to(CHECKOUT / "docs")
    fetch_reads(Workshop(build, workshop.scratch))
    # A slow machine must not pass for a failed server.
    program = shlex.quote(str(workshop.build / "pagepool"))
    settings = " ".join(f"--set={setting}" for setting in PATIENT_SETTINGS)
    (build / "pagepool").write_text(f'#!/bin/sh\ncase "$*" in up*--servers*) set -- "$@" {settings};; esac\n'
                                    f'exec {program} "$@"\n')
    (build / "pagepool").chmod(0o700)

    def follow_page(page: str) -> list[str]:
        steps, outputs = steps_and_outputs(page)
        script = "make() { :; }\n" + steps.replace("/tmp/pool", str(folder))
        variables = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
        with open(tmp_path / "printed", "w") as log:
            try:
                code = subprocess.call(["bash", "-ec", script], cwd=tmp_path, env=variables, stdout=log,
                                       stderr=log, stdin=subprocess.DEVNULL)
            finally:
                if (folder / "pool.toml").exists():
                    run(workshop.build / "pagepool", "down", "--dir", folder)
        printed = (tmp_path / "printed").read_text()
        print(printed)
        lines = iter(printed.splitlines())
        for output in outputs:
            pattern = re.escape(output).replace(re.escape("..."), ".*")
            if output != "..." and not any(re.fullmatch(pattern, line) for line in lines):
                return [f"not printed: {output}"]
        return [f"exit code {code}"] if code else []
    return follow_page


def pool_started() -> str:
    [block] = [block for block in blocks("sh", "guide/start.md") if "pagepool up" in block]
    return f"```sh\n{block}```\n"


def test_the_tutorial(follow: Follow) -> None:
    assert follow((GUIDE / "start.md").read_text()) == []


@pytest.mark.parametrize("name", [page.name for page in sorted(GUIDE.glob("*.md"))
                                  if page.name != "start.md" and BLOCK.search(page.read_text())])
def test_a_later_page(name: str, follow: Follow) -> None:
    assert follow(pool_started() + (GUIDE / name).read_text()) == []


@pytest.mark.parametrize("page, problem", [
    ("```sh\nfalse\ntrue\n```", "exit code 1"),
    ("```sh\ntrue   # fails\n```", "exit code 1"),
    ("```sh\necho b; echo a\n```\n```text\na\nb\n```", "not printed: b"),
    ("```python\nprint(12)  # prints 1\n```", "not printed: 1"),
])
def test_a_wrong_page_is_caught(page: str, problem: str, follow: Follow) -> None:
    assert follow(page) == [problem]


def unknown_words(page: str, workshop: Workshop) -> list[str]:
    program, unknown = workshop.build / "pagepool", []
    for command in re.findall(r"(?m)(?:`|^ {4,})pagepool ([a-z][^`#\n]*)", page):
        words = command.split()[:2 if command.startswith("region ") else 1]
        usage = subprocess.run([program, *words, "--help"], capture_output=True, text=True)
        known = re.findall(r"[\w-]+", usage.stdout.partition("Usage: ")[2].partition("\n")[0])
        known += re.findall(r"(?m)^  (--[\w-]+)", usage.stdout)
        unknown += [word for word in words + re.findall(r"--[\w-]+", command) if word not in known]
    return unknown


def test_every_command_and_option_that_is_named_exists(workshop: Workshop) -> None:
    assert unknown_words("`pagepool drain s0 --wai`\n    pagepool drian\n", workshop) == ["--wai", "drian"]
    assert unknown_words("".join(page.read_text() for page in GUIDE.glob("*.md")), workshop) == []


def test_each_alert_has_one_entry() -> None:
    alerts = re.findall(r"- alert: (\w+)", (CHECKOUT / "deploy/prometheus/alerts.yml").read_text())
    entries = re.findall(r"(?m)^### (\w+)", (GUIDE / "alerts.md").read_text())
    assert alerts and sorted(entries) == sorted(alerts)


def kmers_in(content: bytes, tmp_path: Path) -> str:
    """What the tutorial finds in such a file, or its complaint."""
    (tmp_path / "reads").write_bytes(content)
    program = "import dna, sys; print(*map(dna.spelled, dna.kmers(dna.read_fastq(sys.argv[1])).tolist()))"
    done = subprocess.run([sys.executable, "-c", program, tmp_path / "reads"], capture_output=True, text=True,
                          cwd=CHECKOUT / "docs/tutorial")
    return done.stdout.strip() if done.returncode == 0 else done.stderr


READ = b"C" + b"T" * 31 + b"NAC"
FASTQ = b"@one\n%s\n+\n%s\n@two\nACGT\n+\n@III\n" % (READ, b"I" * len(READ))


@pytest.mark.parametrize("content", [
    FASTQ, gzip.compress(FASTQ), FASTQ.lower(), FASTQ.replace(b"\n", b"\r\n"), FASTQ + b"\n", FASTQ[:-1],
    b"\xef\xbb\xbf" + FASTQ, FASTQ.replace(b"T", b"U"),
], ids=["plain", "gzip", "lower case", "CRLF", "blank line", "no last newline", "byte order mark", "RNA"])
def test_the_tutorial_reads_fastq_as_people_save_it(content: bytes, tmp_path: Path) -> None:
    assert kmers_in(content, tmp_path) == f"{'A' * 30}G {'A' * 31}"


@pytest.mark.parametrize("content, cause", [
    (FASTQ[:-3], "line 5"), (b">one\nACGT\n", "line 1"), (gzip.compress(FASTQ)[:-9], "cannot read"),
], ids=["cut", "FASTA", "cut gzip"])
def test_the_tutorial_refuses_any_other_file(content: bytes, cause: str, tmp_path: Path) -> None:
    assert cause in kmers_in(content, tmp_path)
