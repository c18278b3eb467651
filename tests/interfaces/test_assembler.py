"""The assembler's processes on a real pool."""

import gzip
import os
import signal
import time

import pytest

from examples.demo.assembly import Assembler
from examples.demo.ecoli import compare_with_jellyfish
from examples.demo.pool import Pool
from examples.demo.programs import Failure, run

SLOWLY = ("--chunks-per-worker", 8, "--rest-ms", 200)


@pytest.fixture(scope="module")
def reads(workshop):
    packed = workshop.example("bowtie2-examples", "reads_1.fq.gz")
    path = workshop.scratch / "reads.fq"
    path.write_bytes(gzip.decompress(packed.read_bytes()))
    return path


@pytest.fixture(scope="module")
def assembler(workshop, reads):
    return Assembler(workshop, [reads], workers=3)


def test_the_counts_equal_those_of_jellyfish(assembler, reads, tmp_path):
    compare_with_jellyfish(reads, assembler.counts)

    wrong = tmp_path / "wrong.counts"
    wrong.write_text(assembler.counts.read_text().replace(" 1\n", " 2\n", 1))
    with pytest.raises(Failure, match="differ"):
        compare_with_jellyfish(reads, wrong)


def test_another_result_is_noticed(assembler, pool):
    with pytest.raises(Failure, match="contigs differ"):
        with assembler.on(pool, "--min-count", 5):
            pass


def test_the_result_is_exact_through_faults(workshop, assembler):
    with Pool(workshop, 4, ["host_lease=2s"]) as pool:
        with assembler.on(pool, *SLOWLY) as progress:
            paused, killed = (
                int(progress.wait_for(rf"worker {number} is process (\d+)"))
                for number in (1, 2))
            progress.wait_for(r"counting: (\d+)")
            os.kill(paused, signal.SIGSTOP)
            os.kill(killed, signal.SIGKILL)
            pool.signal("s0", signal.SIGKILL)
            time.sleep(3)
            os.kill(paused, signal.SIGCONT)
        assert progress.has_said("renews its expired lease")
        assert pool.run("status")["regions"] == 0


def test_a_job_restarts_after_two_servers_are_lost_together(
    workshop, assembler, tmp_path,
):
    saved = tmp_path / "saved"
    with Pool(workshop, 4) as pool:
        with pytest.raises(Failure, match="lost"):
            with assembler.on(pool, *SLOWLY, "--checkpoint", saved) as job:
                region = job.wait_for(r"in region (\S+)")
                job.wait_for(r"saved with (1\d) chunks left")
                queue = pool.run("locate", region, 1)
                holders = (queue["primary"], queue["backup"])
                for server in holders:
                    pool.signal(server, signal.SIGSTOP)
                for server in holders:
                    pool.signal(server, signal.SIGKILL)
                for server in holders:
                    pool.restart(server)

        with assembler.on(pool, "--checkpoint", saved, restore=saved) as job:
            assert 0 < int(job.wait_for(r"saved with (\d+) chunks left")) < 20


@pytest.mark.parametrize("options, cause", [
    (("-k", 20), "must be odd"),
    (("--workers", 0), "--workers"),
    (("-o", "/nonexistent/contigs"), "cannot write /nonexistent/contigs"),
    (("absent.fq",), "cannot open absent.fq"),
])
def test_a_bad_argument_is_named(workshop, reads, options, cause):
    with pytest.raises(Failure, match=f"\n.*{cause}"):
        run(workshop.build / "assemble", "--local", reads, *options)


def test_the_reads_are_never_overwritten(workshop, reads):
    with pytest.raises(Failure, match="would be overwritten"):
        run(workshop.build / "assemble", "--local", reads, "-o", reads)
