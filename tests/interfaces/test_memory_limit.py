"""A program under `ulimit -v`, with the C library's own allocator."""

from examples.demo.programs import run

from .guide import CHECKOUT


def test_a_new_client_goes_on_once_the_program_has_freed_memory(workshop, pool, tmp_path):
    pool.run("region", "create", "limited", "--size", "4MiB")
    run("cc", "-Wall", "-Werror", CHECKOUT / "tests/interfaces/memory_limit.c", f"-I{CHECKOUT}/include",
        f"-L{workshop.build}", f"-Wl,-rpath,{workshop.build}", "-lpagepool", cwd=tmp_path)
    assert run("env", f"PAGEPOOL_CONFIG={pool.config}", tmp_path / "a.out") == "1024\n"
