"""On a real pool, a table gives no input another's counts, and misses no keys in silence."""

import random
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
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
    return int(pagepool.HashTable.open_any("kmers").scan()[1].sum())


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


@pytest.mark.parametrize("second", [["R2", "R1"], ["R2"]])
def test_the_examples_tasks_cannot_mix_two_inputs(
    workshop: Workshop, own_pool: Pool, tmp_path: Path, second: list[str],
) -> None:
    files = {name: reads_in(tmp_path / name, 31) for name in ("R1", "R2")}
    run(workshop.build / "count_kmers", *files.values(), 0, 2)
    with pytest.raises(Failure, match="CRC.*CRC"):
        run(workshop.build / "count_kmers", *(files[name] for name in second), 1, 2)
    with pytest.raises(pagepool.Conflict, match="writer 1 is unfinished"):
        counted()


def test_the_example_counts_several_files_and_pipes(
    workshop: Workshop, own_pool: Pool, tmp_path: Path,
) -> None:
    files = [reads_in(tmp_path / name, count) for name, count in (("R1", 31), ("unpaired", 0), ("R2", 20))]
    for rank in (0, 1):
        run(workshop.build / "count_kmers", *files, rank, 2)
        run("bash", "-c", f'"$0" <(cat "$@") {rank} 2', workshop.build / "count_kmers", *files)
    assert counted() == 51 * KMERS_IN_READ


def count_share(name: str, rank: int, ranks: int, stop: int | None = None, sample: str = "numbers") -> None:
    mine = numpy.arange(1200)[rank::ranks]
    with pagepool.HashTable.create(name, input=sample, writers=ranks).writer(rank) as writer:
        for at in range(writer.position, stop or len(mine), 50):
            writer.add(mine[at:at + 50], position=at + 50)
        if stop is None:
            writer.finish()


def require_refusals(name: str, cause: str) -> None:
    table = pagepool.HashTable.open_any(name)
    for call in (table.scan, table.seal, partial(table.look_up, [1]), partial(table.contains, [1])):
        with pytest.raises(pagepool.Conflict, match=cause):
            call()


def test_a_job_goes_on_only_with_as_many_tasks_and_in_any_job_and_from_a_checkpoint(
    name: str, pool: Pool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
) -> None:
    for rank in range(4):
        count_share(name, rank, 4, stop=150)
    pool.run("checkpoint", name, tmp_path / "saved")
    pool.run("restore", tmp_path / "saved", "restored")
    for table, job in ((name, "requeued"), ("restored", "later")):
        monkeypatch.setenv("PAGEPOOL_JOB", job)
        for rank, ranks in ((0, 3), (7, 8)):
            with pytest.raises(pagepool.Exists, match="4 writers"):
                count_share(table, rank, ranks)
        require_refusals(table, "writer 0 is unfinished, at position 150")
        for rank in range(4):
            count_share(table, rank, 4)
        assert pagepool.HashTable.open(table, input="numbers").scan()[1].tolist() == [1] * 1200


def test_a_table_that_is_saved_while_it_grows_is_exact_once_its_tasks_run_again(
    name: str, pool: Pool, tmp_path: Path,
) -> None:
    keys, batch, ranks = 120_000, 2000, 3
    saved: list[Path] = []

    def count(table: str, rank: int) -> None:
        with pagepool.HashTable.create(table, input="numbers", writers=ranks).writer(rank) as writer:
            for at in range(writer.position, keys, batch):
                writer.add(numpy.arange(at, at + batch), position=at + batch)
                if table == name and rank == 0 and at % (10 * batch) == 0:
                    saved.append(tmp_path / str(at))
                    pool.run("checkpoint", name, saved[-1])
            writer.finish()

    def count_all(table: str) -> list[int]:
        with ThreadPoolExecutor(ranks) as tasks:
            list(tasks.map(partial(count, table), range(ranks)))
        return list(pagepool.HashTable.open(table, input="numbers").scan()[1].tolist())

    assert count_all(name) == [ranks] * keys and len(saved) == 6
    for folder in saved:
        pool.run("restore", folder, f"from {folder.name}")
        assert count_all(f"from {folder.name}") == [ranks] * keys
        pool.run("region", "drop", f"from {folder.name}", "--yes")


def test_an_input_and_its_writers_must_be_named(name: str) -> None:
    for call in (partial(pagepool.HashTable.create, writers=1), partial(pagepool.HashTable.create, input="a"),
                 pagepool.HashTable.open):
        with pytest.raises(TypeError, match="missing 1 required"):
            call(name)
    for bad in ("", None, Path("reads"), "\udcff", "x" * 256):
        for call in (partial(pagepool.HashTable.create, writers=1), pagepool.HashTable.open):
            with pytest.raises(pagepool.Invalid, match="an input's name"):
                call(name, input=bad)


def test_a_table_that_is_made_anew_after_a_drop_is_never_whole_without_every_task(
    name: str, pool: Pool, monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("PAGEPOOL_JOB", "first")
    for rank in range(3):
        count_share(name, rank, 4)
    pool.run("region", "drop", name, "--yes")
    monkeypatch.setenv("PAGEPOOL_JOB", "resubmitted")
    count_share(name, 3, 4)
    require_refusals(name, "writer 0 is unfinished.*2 more are unfinished: 1, 2")
    for rank in range(3):
        count_share(name, rank, 4)
    assert pagepool.HashTable.open(name, input="numbers").scan()[1].tolist() == [1] * 1200


def test_a_reader_is_refused_the_next_table_of_that_name(name: str) -> None:
    count_share(name, 0, 1, sample="kidney")
    with pytest.raises(pagepool.Exists, match='"kidney", and not "liver"'):
        pagepool.HashTable.open(name, input="liver")
    table = pagepool.HashTable.open_any(name)
    assert (table.input, table.writers) == ("kidney", 1)


TASK = """
import os, pagepool, signal, sys
table = pagepool.HashTable.create(sys.argv[1], input="a hundred", writers=1)
with table.writer(0) as writer:
    if writer.position == 0:
        writer.add(range(100), position=1)
    """


@pytest.mark.parametrize("ending, stored", [
    ("os._exit(0)", 0), ("os.kill(os.getpid(), signal.SIGKILL)", 0), ("sys.exit(0)", 0), ("raise OSError", 0),
    ("writer.flush(); os._exit(0)", 100), ("pass", 100)], ids=range(6))
def test_a_task_that_ends_unfinished_is_named_until_it_is_run_again(
    name: str, ending: str, stored: int,
) -> None:
    subprocess.run([sys.executable, "-c", TASK + ending, name])
    require_refusals(name, '"a hundred" is not whole: writer 0')
    table = pagepool.HashTable.open(name, input="a hundred")
    assert len(table.scan_stored()[0]) == table.contains_stored(range(100)).sum() == stored
    run(sys.executable, "-c", TASK + "writer.finish()", name)
    assert table.writer(0).is_finished
    table.seal()
    assert table.scan()[1].tolist() == [1] * 100
