"""On a real pool, a table gives no input another's counts, and misses no keys in silence."""

import random
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy
import pytest

import pagepool
from examples.demo.pool import Pool
from examples.demo.programs import Failure, Workshop, run

KMERS_IN_READ = 70


@pytest.fixture
def own_pool(workshop: Workshop, monkeypatch: pytest.MonkeyPatch) -> Iterator[Pool]:
    """The example's table has a fixed name."""
    with Pool(workshop, 3, ["silence=30s", "link_timeout=10s", "host_lease=30s"]) as pool:
        monkeypatch.setenv("PAGEPOOL_CONFIG", str(pool.config))
        yield pool


@pytest.fixture
def name(pool: Pool, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> str:
    monkeypatch.setenv("PAGEPOOL_CONFIG", str(pool.config))
    return str(request.node.name)


def reads_in(path: Path, count: int) -> Path:
    draw = random.Random(path.name)
    path.write_text("".join(f">read\n{''.join(draw.choices('ACGT', k=100))}\n" for _ in range(count)))
    return path


def counted() -> int:
    return int(pagepool.HashTable.open("kmers").scan()[1].sum())


def test_the_example_refuses_another_sample_or_number_of_tasks(
    workshop: Workshop, own_pool: Pool, tmp_path: Path,
) -> None:
    liver, kidney = reads_in(tmp_path / "liver", 30), reads_in(tmp_path / "kidney", 30)
    for job, rank in (("a", 0), ("a", 1), ("b", 0)):
        run("env", f"PAGEPOOL_JOB={job}", workshop.build / "count_kmers", liver, rank, 2)
    for words, cause in [((kidney, 0, 2), "CRC.*CRC"), ((liver, kidney, 1, 2), "CRC.*CRC"),
                         ((liver, 0, 1), "2 writers"), ((liver, 2, 3), "2 writers"),
                         ((liver, 2, 2), "below RANKS"), ((liver, kidney, 2), "give READS")]:
        with pytest.raises(Failure, match=cause):
            run("env", "PAGEPOOL_JOB=a", workshop.build / "count_kmers", *words)
    assert counted() == 30 * KMERS_IN_READ


def test_the_example_counts_several_files_and_pipes(
    workshop: Workshop, own_pool: Pool, tmp_path: Path,
) -> None:
    files = [reads_in(tmp_path / name, count) for name, count in (("R1", 31), ("unpaired", 0), ("R2", 20))]
    for rank in (0, 1):
        run(workshop.build / "count_kmers", *files, rank, 2)
        run("bash", "-c", f'"$0" <(cat "$@") {rank} 2', workshop.build / "count_kmers", *files)
    assert counted() == 51 * KMERS_IN_READ


def count_share(name: str, rank: int, ranks: int, stop: int | None = None) -> None:
    mine = numpy.arange(1200)[rank::ranks]
    with pagepool.HashTable.create(name).writer(rank, input=f"numbers, share {rank} of {ranks}") as writer:
        for at in range(writer.position, stop or len(mine), 50):
            writer.add(mine[at:at + 50], position=at + 50)


def test_a_job_goes_on_only_with_as_many_tasks_and_in_any_job_and_from_a_checkpoint(
    name: str, pool: Pool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
) -> None:
    for rank in range(4):
        count_share(name, rank, 4, stop=150)
    pool.run("checkpoint", name, tmp_path / "saved")
    pool.run("restore", tmp_path / "saved", "restored")
    for table, job in ((name, "requeued"), ("restored", "later")):
        monkeypatch.setenv("PAGEPOOL_JOB", job)
        for rank in range(3):
            with pytest.raises(pagepool.Exists, match=f"share {rank} of 4.*share {rank} of 3"):
                count_share(table, rank, 3)
        for rank in range(4):
            count_share(table, rank, 4)
        assert pagepool.HashTable.open(table).scan()[1].tolist() == [1] * 1200


def test_an_input_with_no_name_belongs_to_its_job(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PAGEPOOL_JOB", "first")
    pagepool.HashTable.create(name).writer(0).add([1], position=5)
    assert pagepool.HashTable.open(name).writer(0).position == 5
    for job, given in (("second", '"second"'), ("", "no job")):
        monkeypatch.setenv("PAGEPOOL_JOB", job)
        with pytest.raises(pagepool.Exists, match=f'"first".*{given}'):
            pagepool.HashTable.open(name).writer(0)
    for bad in ("", Path("reads"), "\udcff", "x" * 256):
        with pytest.raises(pagepool.Invalid, match="an input's name"):
            pagepool.HashTable.open(name).writer(1, input=bad)


TASK = """
import os, pagepool, signal, sys
table = pagepool.HashTable.create(sys.argv[1])
writer = table.writer(7, input="a hundred")
if writer.position == 0:
    writer.add(range(100), position=1)
"""


@pytest.mark.parametrize("ending", ["os._exit(0)", "os.kill(os.getpid(), signal.SIGKILL)"], ids=range(2))
def test_a_task_that_ends_unflushed_is_named_until_it_is_run_again(name: str, ending: str) -> None:
    subprocess.run([sys.executable, "-c", TASK + ending, name])
    table = pagepool.HashTable.open(name)
    for call in (table.scan, table.seal):
        with pytest.raises(pagepool.Conflict, match='writer 7 took from the input "a hundred"'):
            call()
    assert table.look_up([1]).tolist() == [0] and len(table.scan_stored()[0]) == 0
    run(sys.executable, "-c", TASK, name)
    table.seal()
    assert len(table.scan()[0]) == 100


@pytest.mark.parametrize("call", ["seal", "scan"])
def test_a_task_that_forgets_to_flush_cannot_read_and_drop_half_a_table(name: str, call: str) -> None:
    with pytest.raises(Failure, match="\n.*Conflict.*has not flushed"):
        run(sys.executable, "-c", f"{TASK}table.{call}()\ntable.drop()", name)
