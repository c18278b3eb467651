"""The manual's Python programs run, its links lead somewhere, and its generated lists are current."""

import re
import shutil
import subprocess
import sys
import urllib.request

import pytest

from examples.demo.programs import run

from .guide import CHECKOUT, blocks, check_output


@pytest.mark.parametrize("page", [
    "../README.md", "reference/small-operations.md", "reference/hash-tables.md"])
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


def stale_lists(workshop, folder):
    command = [sys.executable, CHECKOUT / "deploy/packaging/write_reference.py", workshop.build / "pagepool"]
    done = subprocess.run([*command, "--check", "--folder", folder], capture_output=True, text=True)
    assert bool(done.returncode) == bool(done.stderr)
    return done.stderr


def test_the_lists_of_commands_settings_and_metrics_are_current(workshop):
    assert stale_lists(workshop, CHECKOUT / "docs/reference") == ""


@pytest.mark.parametrize("page, right, wrong", [
    ("commands.md", "`--wait`", "`--block`"),
    ("metrics.md", "pagepool_pages_lost", "pagepool_lost_pages"),
    ("configuration.md", "| `host_lease` | ", "| `host_lease` | 1"),
    ("configuration.md", "| `takeover` | ", "| `hand_over` | "),
])
def test_a_stale_list_is_caught(page, right, wrong, workshop, tmp_path):
    folder = shutil.copytree(CHECKOUT / "docs/reference", tmp_path / "reference")
    (folder / page).write_text((folder / page).read_text().replace(right, wrong))
    assert page in stale_lists(workshop, folder)


def test_every_metric_that_a_directory_or_server_serves_is_listed(workshop, pool):
    """The list is read from the sources by a pattern, which a new way of adding one could escape."""
    listed = (CHECKOUT / "docs/reference/metrics.md").read_text()
    listed += "".join(listed.replace("KIND", kind) for kind in ("job", "server", "region"))
    added = run(workshop.build / "pagepool", "up", "--dir", pool.folder, "--add")
    addresses = re.findall(r"http://([\d.:]+)", added)
    addresses += re.findall(r'http = "(.*?)"', pool.config.read_text())
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    pages = [direct.open(f"http://{address}/metrics").read().decode() for address in addresses]
    served = set(re.findall(r"# HELP (\w+)", "".join(pages)))
    assert {"pagepool_shard_reads_total", "pagepool_directory_leads"} <= served
    assert [name for name in served if f"`{name}`" not in listed] == []
