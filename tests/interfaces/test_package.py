"""Projects outside the checkout use the Debian package and the Python one."""

import re
import shutil
import sys

import pytest

from examples.demo.programs import run

from .guide import CHECKOUT, blocks, check_cmake_project, check_output


@pytest.fixture(scope="module")
def prefix(workshop):
    run("cpack", "-B", workshop.scratch, cwd=workshop.build)
    [package] = workshop.scratch.glob("pagepool_*.deb")
    assert "libisal2" in run("dpkg-deb", "--field", package, "Depends")
    run("dpkg-deb", "-x", package, workshop.scratch / "root")
    return workshop.scratch / "root" / "usr"


def test_cmake_finds_the_package(prefix, pool, tmp_path):
    check_cmake_project(
        tmp_path, pool, "find_package", f"-DCMAKE_PREFIX_PATH={prefix}")


def test_pkg_config_serves_a_strict_c_compiler(prefix, pool, tmp_path):
    [description] = prefix.glob("lib/*/pkgconfig/pagepool.pc")
    flags = run("pkg-config", "--cflags", "--libs", description).split()
    (tmp_path / "guide.c").write_text(*blocks("c"))
    run("gcc", "-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror",
        "guide.c", *flags, cwd=tmp_path)
    check_output("c", pool, f"LD_LIBRARY_PATH={description.parents[1]}",
                 tmp_path / "a.out")


def test_the_units_start_the_packaged_program(prefix, pool):
    units = list(prefix.glob("lib/systemd/system/pagepool-*.service"))
    assert len(units) == 4
    for unit in units:
        assert re.search("ExecStart=(/usr/bin/)?pagepool ", unit.read_text())
    assert "s0" in run(prefix / "bin/pagepool", "status",
                       "--config", pool.config)


def test_the_library_exports_only_the_public_api(prefix):
    [library] = prefix.glob("lib/*/libpagepool.so")
    symbols = run("nm", "-DC", "--defined-only", "-j", library).splitlines()
    public = re.compile(r"PAGEPOOL_0|pagepool_\w+@|[\w ]+ pagepool::Error@"
                        r"|pagepool::verify_checkpoint\("
                        r"|pagepool::(Client|Context)::~?\w+\(")
    assert symbols and [s for s in symbols if not public.match(s)] == []


def test_the_headers_need_no_other_library(prefix):
    for header in (prefix / "include/pagepool").iterdir():
        for name in re.findall(r'#include [<"](.*)[>"]', header.read_text()):
            assert re.fullmatch(r"pagepool/.*|\w+|std\w+\.h", name), header


def test_pip_installs_a_typed_package(workshop, pool, tmp_path):
    source = shutil.copytree(CHECKOUT / "bindings/python",
                             tmp_path / "bindings/python")
    python = tmp_path / "env/bin/python"
    run(sys.executable, "-m", "venv", "--system-site-packages",
        "--without-pip", tmp_path / "env")
    run("env", "-u", "PYTHONPATH", python, "-m", "pip", "install",
        "--no-index", "--no-build-isolation", source)
    (tmp_path / "guide.py").write_text(*blocks("python"))
    check_output("python", pool, python, tmp_path / "guide.py")
    run("env", "-u", "PYTHONPATH", python, "-m", "mypy", "--strict",
        "guide.py", cwd=tmp_path)
