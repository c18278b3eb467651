"""Projects outside the checkout use the Debian package and the Python one."""

import re
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from examples.demo.programs import run

from .guide import CHECKOUT, blocks, check_cmake_project, check_output

RELEASE = re.findall(r"^## (\S+)", (CHECKOUT / "CHANGELOG.md").read_text(), re.M)[0]


@pytest.fixture(scope="module")
def prefix(workshop):
    run("cpack", "-B", workshop.scratch, cwd=workshop.build)
    [package] = workshop.scratch.glob("pagepool_*.deb")
    assert "libisal2" in run("dpkg-deb", "--field", package, "Depends")
    run("dpkg-deb", "-x", package, workshop.scratch / "root")
    return workshop.scratch / "root" / "usr"


def test_the_package_and_its_program_have_the_changelogs_version(prefix, workshop):
    assert list(workshop.scratch.glob(f"pagepool_{RELEASE}_*.deb"))
    assert run(prefix / "bin/pagepool", "--version").startswith(f"pagepool {RELEASE},")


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


def test_the_loop_over_a_batch_of_swaps_outlasts_pauses(prefix, pool, tmp_path):
    page = "reference/small-operations.md"
    [description] = prefix.glob("lib/*/pkgconfig/pagepool.pc")
    flags = run("pkg-config", "--cflags", "--libs", description).split()
    (tmp_path / "swaps.cpp").write_text(*blocks("cpp", page))
    run("g++", "-std=c++20", "-Wall", "-Werror", "swaps.cpp", *flags, cwd=tmp_path)
    with ThreadPoolExecutor(1) as thread:
        checked = thread.submit(check_output, "cpp", pool, f"LD_LIBRARY_PATH={description.parents[1]}",
                                tmp_path / "a.out", page=page)
        for _ in range(4):  # Each pause outlasts the program's timeout.
            pool.signal("s0", signal.SIGSTOP)
            time.sleep(0.15)
            pool.signal("s0", signal.SIGCONT)
            time.sleep(0.02)
    checked.result()


def test_the_units_start_the_packaged_program(prefix, pool):
    units = list(prefix.glob("lib/systemd/system/pagepool-*.service"))
    assert len(units) == 4
    for unit in units:
        assert re.search("ExecStart=(/usr/bin/)?pagepool ", unit.read_text())
    assert "s0" in run(prefix / "bin/pagepool", "status",
                       "--config", pool.config)


def test_the_package_makes_the_user_of_its_units(prefix, workshop, tmp_path):
    [package] = workshop.scratch.glob("pagepool_*.deb")
    run("dpkg-deb", "--control", package, tmp_path)
    for name, body in (("getent", "exit $ABSENT"), ("useradd", 'echo "$@"')):
        (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
        (tmp_path / name).chmod(0o755)
    install = ["env", f"PATH={tmp_path}"]
    assert re.fullmatch("--system .* pagepool\n",
                        run(*install, "ABSENT=2", tmp_path / "postinst"))
    assert run(*install, "ABSENT=0", tmp_path / "postinst") == ""
    (tmp_path / "systemctl").symlink_to("useradd")
    assert run(*install, "ABSENT=0", tmp_path / "postinst") == "daemon-reload\n"


def test_only_a_servers_machine_lets_a_reboot_take_any_time(prefix, tmp_path):
    generator = prefix / "lib/systemd/system-generators/pagepool-generator"
    run("env", f"PAGEPOOL_ETC={tmp_path}", generator, tmp_path)
    assert not list(tmp_path.iterdir())
    (tmp_path / "server-s0.env").touch()
    run("env", f"PAGEPOOL_ETC={tmp_path}", generator, tmp_path)
    for target in ("reboot", "poweroff"):
        assert "JobTimeoutSec=infinity" in (tmp_path / f"{target}.target.d/pagepool.conf").read_text()


def test_the_units_wait_for_the_mounts_of_their_disks(prefix, tmp_path):
    generator = prefix / "lib/systemd/system-generators/pagepool-generator"
    folders = ['etcd_data = "/srv/50% full/etcd0"', '# etcd_data = "/old"', 'etcd_data = "etcd1"']
    (tmp_path / "pool.toml").write_text("\n".join(folders) + "\n")
    (tmp_path / "server-s0.env").write_text('OPTIONS="--memory 1GiB --park-dir /srv/park"\n')
    run("env", f"PAGEPOOL_ETC={tmp_path}", generator, tmp_path)

    def awaited(unit):
        settings = (tmp_path / f"{unit}.service.d/mounts.conf").read_text()
        return re.findall('RequiresMountsFor="(.*)"', settings)

    assert awaited("pagepool-etcd@") == ["/srv/50%% full/etcd0", str(tmp_path.resolve() / "etcd1")]
    assert awaited("pagepool-server@s0") == ["/srv/park"]


def test_the_manual_page_has_every_level_of_command(prefix):
    page = (prefix / "share/man/man1/pagepool.1").read_text()
    assert '.SH "REGION CREATE"' in page
    assert ".TP\n\\fB\\-\\-rate RATE\\fR\nThe most to send" in page


@pytest.mark.parametrize("typed, offered", [
    (["dr"], ["drain"]), (["--config", "a", "region", "s"], ["seal"]),
    (["drain", "s0", "--r"], ["--rate", "--resume"]), (["--config", "d"], []),
])
def test_bash_completes_commands_and_options(prefix, typed, offered):
    script = ('source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1));'
              '_pagepool "$1" "${@: -1}" "${@: -2:1}"; echo "${COMPREPLY[@]}"')
    assert offered == run(
        "bash", "-c", script, prefix / "share/bash-completion/completions/pagepool",
        prefix / "bin/pagepool", *typed).split()


def test_the_library_exports_only_the_public_api(prefix):
    [library] = prefix.glob("lib/*/libpagepool.so")
    symbols = run("nm", "-DC", "--defined-only", "-j", library).splitlines()
    public = re.compile(r"PAGEPOOL_0|pagepool_\w+@|[\w ]+ pagepool::Error@"
                        r"|pagepool::verify_checkpoint\("
                        r"|pagepool::(Client|Context|InterruptCheck|HashTable(::Writer)?)::~?\w+[(\[]")
    assert symbols and [s for s in symbols if not public.match(s)] == []


def test_the_headers_need_no_other_library(prefix):
    for header in (prefix / "include/pagepool").iterdir():
        for name in re.findall(r'#include [<"](.*)[>"]', header.read_text()):
            assert re.fullmatch(r"pagepool/.*|\w+|std\w+\.h", name), header


def test_pip_installs_a_typed_package(workshop, pool, tmp_path):
    source = shutil.copytree(CHECKOUT / "bindings/python",
                             tmp_path / "bindings/python")
    shutil.copy(CHECKOUT / "CMakeLists.txt", tmp_path)
    python = tmp_path / "env/bin/python"
    run(sys.executable, "-m", "venv", "--system-site-packages",
        "--without-pip", tmp_path / "env")
    run("env", "-u", "PYTHONPATH", python, "-m", "pip", "install",
        "--no-index", "--no-build-isolation", source)
    assert f"Version: {RELEASE}\n" in run(python, "-m", "pip", "show", "pagepool")
    (tmp_path / "guide.py").write_text(*blocks("python"))
    check_output("python", pool, python, tmp_path / "guide.py")
    run("env", "-u", "PYTHONPATH", python, "-m", "mypy", "--strict",
        "guide.py", cwd=tmp_path)
