"""The example that edits a graph, against a plain walk of its k-mers."""

import random
import signal
import subprocess
from collections import Counter
from contextlib import ExitStack

import pytest

import pagepool
from examples.demo.pool import Pool
from tests.faults.harness.waiting import wait_for

K = 31
TASKS = 3


def flipped(bases):
    return bases.translate(str.maketrans("ACGT", "TGCA"))[::-1]


def kmers_of(bases):
    kmers = [bases[at:at + K] for at in range(len(bases) - K + 1)]
    return [strand for kmer in kmers if "N" not in kmer for strand in (kmer, flipped(kmer))]


def unitigs_of(kmers):
    """Each on both strands, with whether nothing comes before it."""
    def after(kmer):
        return [kmer[1:] + base for base in "ACGT" if kmer[1:] + base in kmers]

    def only_after(kmer):
        following = after(kmer)
        is_lone = len(following) == 1 and len(after(flipped(following[0]))) == 1
        return following[0] if is_lone and following[0] != flipped(kmer) else None

    for start in kmers:
        if only_after(flipped(start)) is None:
            bases = start
            while following := only_after(bases[-K:]):
                bases += following[-1]
            yield bases, not after(flipped(start))


def expected(reads, rounds):
    kmers = {kmer for kmer, count in Counter(sum(map(kmers_of, reads), [])).items() if count >= 2}
    for _ in range(rounds):
        kmers -= {kmer for bases, is_end in unitigs_of(kmers) if is_end and len(bases) < 3 * K
                  for kmer in kmers_of(bases)}
    return sorted(bases for bases, _ in unitigs_of(kmers) if bases <= flipped(bases))


def simulated_reads():
    """Of a genome with a repeat, an inversion and a palindrome. Some errors occur twice, and make tips."""
    dice = random.Random(1)
    parts = ["".join(dice.choices("ACGT", k=size)) for size in (900, 200, 900, 900, 40, 900)]
    genome = "".join([*parts[:3], parts[1], parts[3], flipped(parts[1]),
                      parts[4], flipped(parts[4]), parts[5]])
    reads = []
    for _ in range(600):
        start, wrong = dice.randrange(len(genome) - 100), dice.randrange(300)
        read = "".join(dice.choice("ACGTN") if at == wrong else base
                       for at, base in enumerate(genome[start:start + 100]))
        reads += [dice.choice([read, flipped(read)])] * dice.choice([1, 1, 1, 2])
    return reads


@pytest.mark.parametrize("rounds", [0, 2])
def test_it_gives_the_unitigs_though_a_task_is_killed_and_all_are_run_again(workshop, tmp_path, rounds):
    reads = simulated_reads()
    (tmp_path / "reads.fa").write_text("".join(f">read\n{read}\n" for read in reads))
    assert len(expected(reads, 2)) < len(expected(reads, 0))
    with Pool(workshop, 2) as pool, ExitStack() as stack:
        def start(rank):
            task = stack.enter_context(subprocess.Popen(
                ["env", f"PAGEPOOL_CONFIG={pool.config}", workshop.build / "clean_graph",
                 tmp_path / "reads.fa", str(rank), str(TASKS), str(rounds)],
                stdout=subprocess.PIPE, text=True))
            stack.callback(task.kill)
            return task

        def has_stored_keys():
            try:
                return pagepool.HashTable.open_any("graph", config=pool.config).count_keys_stored() > 0
            except pagepool.NoRegion:
                return False

        victim = start(1)
        wait_for("the victim to store keys", has_stored_keys)
        victim.kill()
        assert victim.wait() == -signal.SIGKILL
        for _ in range(2):
            tasks = [start(rank) for rank in range(TASKS)]
            printed = "".join(task.communicate()[0] for task in tasks)
            assert [task.returncode for task in tasks] == [0] * TASKS
            assert sorted(printed.split()) == expected(reads, rounds)
