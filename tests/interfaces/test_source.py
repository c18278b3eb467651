"""A project outside the checkout builds the library from a git URL."""

import shutil

from examples.demo.programs import run

from .guide import CHECKOUT, check_cmake_project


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
        tmp_path, pool, "FetchContent", f"-DPAGEPOOL_URL={origin.as_uri()}")
