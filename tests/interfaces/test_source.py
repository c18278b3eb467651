"""A project outside the checkout builds the library from a git URL."""

import json
import re
import shutil
from pathlib import Path

from examples.demo.programs import run

from .guide import CHECKOUT, check_cmake_project, check_output


def test_fetch_content_builds_the_library(pool, tmp_path):
    # A repository of its own, so that uncommitted changes are tested too.
    origin = tmp_path / "origin"
    for folder in ("bindings", "tools/cmake", "include", "src"):
        shutil.copytree(CHECKOUT / folder, origin / folder,
                        ignore=shutil.ignore_patterns("build"))
    shutil.copy(CHECKOUT / "CMakeLists.txt", origin)
    run("git", "init", "--initial-branch=main", cwd=origin)
    run("git", "add", ".", cwd=origin)
    run("git", "-c", "user.name=test", "-c", "user.email=test@localhost",
        "-c", "commit.gpgsign=false", "commit", "-m", "Copy", cwd=origin)

    check_cmake_project(
        tmp_path, pool, "FetchContent", f"-DPAGEPOOL_URL={origin.as_uri()}",
        "-DCMAKE_EXPORT_COMPILE_COMMANDS=ON")

    build = tmp_path / "build"
    for unit in json.loads((build / "compile_commands.json").read_text()):
        file = Path(unit["file"])
        is_group = file.parent.name == "Unity"
        for source in re.findall(r'#include "(.*)"', file.read_text()) if is_group else [str(file)]:
            assert ("-O2" in unit["command"].split()) == ("pagepool-src" in source), source
            assert not any(f"src/{part}/" in source for part in ("server", "directory", "cli"))

    run("cmake", "--install", build, "--prefix", tmp_path / "installed")
    shutil.rmtree(build)
    for language in ("cpp", "c"):
        check_output(language, pool, tmp_path / "installed/bin" / language)
