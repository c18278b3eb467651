"""The examples in the manual."""

import re
from pathlib import Path

from examples.demo.programs import run

CHECKOUT = Path(__file__).resolve().parents[2]


def blocks(language, page="reference/programming.md"):
    text = (CHECKOUT / "docs" / page).read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.M | re.S)


def check_output(language, pool, *command, page="reference/programming.md"):
    """Runs an example, whose comments say what it prints."""
    [source] = blocks(language, page)
    promised = re.findall(r"(?://|/\*|#) prints (\S+)", source)
    printed = run("env", "-u", "PYTHONPATH", f"PAGEPOOL_CONFIG={pool.config}",
                  *command)
    assert promised and printed.split() == promised


def check_cmake_project(folder, pool, finder, *options):
    """Builds and runs the C++ and C examples as a project of their own."""
    [linking] = [block for block in blocks("cmake") if finder in block]
    lines = ["cmake_minimum_required(VERSION 3.25)", "project(outside C CXX)",
             linking]
    for language in ("cpp", "c"):
        (folder / f"guide.{language}").write_text(*blocks(language))
        lines += [f"add_executable({language} guide.{language})",
                  f"target_link_libraries({language} pagepool::pagepool)",
                  f"install(TARGETS {language})"]
    (folder / "CMakeLists.txt").write_text("\n".join(lines))
    run("cmake", "-S", folder, "-B", folder / "build", "-GNinja", *options)
    run("cmake", "--build", folder / "build")
    for language in ("cpp", "c"):
        check_output(language, pool, folder / "build" / language)
