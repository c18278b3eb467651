"""Unchanged programs in C, Python and NBD, and an MPI job, through the machine's agent."""

import os
from contextlib import contextmanager
from pathlib import Path

import pagepool
from examples.demo.programs import output_of, run, started
from tests.interfaces.test_nbd import disk, wait_until

ROOT = Path(__file__).parents[2]


@contextmanager
def agent_of(pool):
    with started(*pool.agent_command()) as agent:
        assert any("joined" in line for line in agent.stderr)
        yield agent


def guests(pool):
    return [host for host in pool.run("hosts")["hosts"] if "agent" in host]


def test_python_goes_on_with_the_next_agent(pool):
    with agent_of(pool):
        client = pagepool.Client(config=pool.config, timeout=30)
        region = client.create_region("python", 4)
        region.write(1, b"x" * 4096)
        assert [guest["id"] for guest in guests(pool)] == [client.id]
    with agent_of(pool), client:
        page = bytearray(4096)
        assert region.read(1, page) == 1 and page == b"x" * 4096


def test_fio_verifies_a_block_device(workshop, pool):
    with agent_of(pool), disk(workshop, pool, "shared") as fio:
        run(*fio("--size=4M", "--bs=9001"))
        assert guests(pool)


def test_an_mpi_job_outlives_its_agent(workshop, pool, monkeypatch):
    ranks, rounds = 4, 200
    program = workshop.scratch / "ring"
    run("mpicc.mpich", "-Wall", "-Wextra", "-Werror", ROOT / "examples/mpi/ring.c", f"-I{ROOT}/include",
        f"-L{workshop.build}", f"-Wl,-rpath,{workshop.build}", "-lpagepool", "-o", program)
    monkeypatch.setitem(os.environ, "PAGEPOOL_CONFIG", str(pool.config))
    before = len(guests(pool))
    with agent_of(pool) as first, started("mpiexec.mpich", "-n", ranks, program, rounds) as job:
        wait_until(lambda: len(guests(pool)) >= before + ranks)
        first.kill()
        first.wait()
        with agent_of(pool):
            assert output_of(job) == f"{ranks} ranks made {ranks * rounds} passes\n"
