"""The manual's Python programs run, and its links lead somewhere."""

import re
import sys

import pytest

from .guide import CHECKOUT, blocks, check_output


@pytest.mark.parametrize("page", [
    "../README.md", "reference/python.md", "reference/small-operations.md", "reference/hash-tables.md"])
def test_the_program_prints_what_it_says(page, workshop, pool, tmp_path):
    (tmp_path / "program.py").write_text(*blocks("python", page))
    check_output("python", pool, f"PYTHONPATH={workshop.build / 'python'}", sys.executable,
                 tmp_path / "program.py", page=page)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_leads_to_a_file_and_heading():
    broken = []
    for page in [*CHECKOUT.glob("*.md"), *CHECKOUT.glob("docs/**/*.md")]:
        for file, anchor in re.findall(r"\]\((?!https?:)([^)# ]*)#?([^) ]*)\)", page.read_text()):
            target = page.parent / file if file else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(CHECKOUT)}: {file}#{anchor}")
    assert not broken
