"""The RPM and the wheel, run on glibc 2.28 and GCC 8's libstdc++, which are RHEL 8's."""

import json
import os
import re
import shutil
import zipfile
from pathlib import Path
from types import SimpleNamespace

import pytest

from examples.demo.programs import output_of, run, started
from tests.interfaces.guide import blocks, check_output

BUILD = Path(os.environ["PAGEPOOL_BUILD_DIR"])
TOOLCHAIN = Path(os.environ["PAGEPOOL_TOOLCHAIN"])
OLD_GLIBC = TOOLCHAIN / "x86_64-conda-linux-gnu/sysroot/lib64"
OLD_LIBRARIES = f"{OLD_GLIBC}:{TOOLCHAIN}/oldest/lib"
ON_OLD_GLIBC = [OLD_GLIBC / "ld-linux-x86-64.so.2", "--library-path"]


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    """Has both packages, and a libgcc_s that runs on the old glibc."""
    folder = tmp_path_factory.mktemp("root")
    [rpm] = BUILD.glob("*.rpm")
    run("sh", "-c", 'rpm2cpio "$0" | cpio -id', rpm, cwd=folder)
    [wheel] = BUILD.glob("*manylinux_2_28_x86_64.whl")
    zipfile.ZipFile(wheel).extractall(folder / "site")
    (folder / "system").mkdir()
    shutil.copy(TOOLCHAIN / "lib/libgcc_s.so.1", folder / "system")
    return folder


@pytest.fixture(scope="module")
def pool(root):
    # The command starts copies of itself, so it must name the old loader itself.
    program = shutil.copy(root / "usr/bin/pagepool", root / "usr/bin/on-old-glibc")
    patchelf = TOOLCHAIN / "bin/patchelf"
    run(patchelf, "--set-interpreter", ON_OLD_GLIBC[0], program)
    path = f"{run(patchelf, '--print-rpath', program).strip()}:{OLD_GLIBC}:{root}/system"
    run(patchelf, "--force-rpath", "--set-rpath", path, program)
    run(program, "up", "--dir", root / "pool", "--servers", 4, "--memory", "256MiB")
    config = root / "pool/pool.toml"
    yield SimpleNamespace(config=config, command=[program, "--config", config])
    run(program, "down", "--dir", root / "pool")


def test_the_library_asks_the_system_for_nothing_newer(root):
    for library in [root / "usr/lib64/libpagepool.so", *root.glob("site/pagepool/*.so*")]:
        headers = run("objdump", "-p", library)
        for name in re.findall(r"NEEDED +(\S+)", headers):
            assert re.match(r"lib(c|m|dl|rt|pthread|gcc_s|stdc\+\+|isal|pagepool)\.so|ld-linux", name)
        for family, newest in (("GLIBC_2", 28), ("GLIBCXX_3.4", 25), ("CXXABI_1.3", 11), ("GCC", 7)):
            assert all(int(used) <= newest for used in re.findall(rf" {family}[._](\d+)", headers))
        assert str(TOOLCHAIN) not in headers
        assert not re.search("absl|fmt|EVP_|toml", run("nm", "-D", "--defined-only", library))


def test_the_rpm_makes_its_user_and_has_the_units_and_the_manual_page():
    [rpm] = BUILD.glob("*.rpm")
    assert "useradd --system" in run("rpm", "-qp", "--scripts", rpm)
    files = run("rpm", "-qpl", rpm).split()
    assert "/usr/lib/systemd/system/pagepool-server@.service" in files
    assert "/usr/share/man/man1/pagepool.1" in files
    provides = run("rpm", "-qp", "--provides", rpm)
    assert "libstdc++" not in provides
    assert {"libpagepool.so.0()(64bit)", "libpagepool.so.0(PAGEPOOL_0)(64bit)"} <= set(provides.split())


def test_a_server_is_drained_under_load(pool):
    server = (pool.config.parent / "s0.pid").read_text().strip()
    maps = Path(f"/proc/{server}/maps").read_text()
    assert "libc-2.28.so" in maps and f"{TOOLCHAIN}/lib/" not in maps
    run(*pool.command, "bench", "--region", "busy", "--size", "32MiB", "--fill-only")
    with started(*pool.command, "bench", "--region", "busy", "--filled", "--sole-writer",
                 "--rate", 1000, "--duration", "3s", "--json") as load:
        run(*pool.command, "drain", "s0", "--rate", "16MB/s", "--wait")
        report = json.loads(output_of(load))
    assert (report["wrong"], report["failed"]) == (0, 0) and report["completed"] > 0


def test_a_c_program_and_the_wheel_use_the_pool(root, pool, tmp_path):
    (tmp_path / "guide.c").write_text(*blocks("c"))
    run(TOOLCHAIN / "bin/x86_64-conda-linux-gnu-gcc", "guide.c", f"-I{root}/usr/include",
        f"-L{root}/usr/lib64", "-lpagepool", "-Wl,--allow-shlib-undefined", cwd=tmp_path)
    libraries = f"{OLD_LIBRARIES}:{root}/system:{root}/usr/lib64"
    # Otherwise the toolchain's own newer libraries would come first.
    run(TOOLCHAIN / "bin/patchelf", "--remove-rpath", tmp_path / "a.out")
    check_output("c", pool, *ON_OLD_GLIBC, libraries, tmp_path / "a.out")

    script = """
import pagepool
client = pagepool.Client()
region, page = client.create_region("wheel", 1), bytearray(4096)
region.write(0, b"x" * 4096)
region.read(0, page)
try:
    client.open_region("none")
except pagepool.NoRegion:
    print(page.count(b"x"))
"""
    assert "4096\n" == run("env", f"PAGEPOOL_CONFIG={pool.config}", f"PYTHONPATH={root}/site",
                           f"LD_PRELOAD={TOOLCHAIN}/oldest/lib/libstdc++.so.6",
                           *ON_OLD_GLIBC, f"{OLD_LIBRARIES}:{root}/system",
                           TOOLCHAIN / "bin/python", "-c", script)
