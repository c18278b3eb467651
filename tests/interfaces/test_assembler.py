"""The assembler's processes on a real pool."""

import gzip
import os
import random
import re
import signal
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from examples.demo.assembly import Assembler
from examples.demo.ecoli import compare_with_jellyfish
from examples.demo.pool import Pool
from examples.demo.programs import Failure, output_of, run, started

SLOWLY = ("--chunks-per-worker", 8, "--rest-ms", 200)
SHORT_LEASE = ["host_lease=2s"]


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
    with Pool(workshop, 4, SHORT_LEASE) as pool:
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


def give_up(pool, server):
    """That is refused until the directory has missed the server."""
    while True:
        try:
            return pool.run("declare-dead", server, "--yes")
        except Failure as refusal:
            if "is in touch" not in str(refusal):
                raise
        time.sleep(0.05)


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
                    give_up(pool, server)
                for server in holders:
                    pool.restart(server)

        with assembler.on(pool, "--checkpoint", saved, restore=saved) as job:
            assert 0 < int(job.wait_for(r"saved with (\d+) chunks left")) < 20


@pytest.mark.parametrize("options, cause", [
    (("-k", 20), "must be odd"),
    (("--workers", 0), "--workers"),
    (("-o", "/nonexistent/contigs"), "cannot write /nonexistent/contigs"),
    (("-o", "/dev/full"), "cannot write /dev/full: No space"),
    (("-o", "contigs.fa.xz"), "only .gz"),
    (("absent.fq",), "cannot open absent.fq"),
])
def test_a_bad_argument_is_named(workshop, reads, options, cause):
    with pytest.raises(Failure, match=f"\n.*{cause}"):
        run(workshop.build / "assemble", "--local", reads, *options)


def test_the_reads_are_never_overwritten(workshop, reads):
    with pytest.raises(Failure, match="would be overwritten"):
        run(workshop.build / "assemble", "--local", reads, "-o", reads)


def test_results_may_be_gzipped_or_go_to_a_named_pipe(workshop, reads, tmp_path):
    words = "timeout", 600, workshop.build / "assemble", "--local", reads
    plain = run(*words, "--counts", tmp_path / "counts.gz")
    assert plain.startswith(">contig_1 ")
    os.mkfifo(tmp_path / "pipe")
    with started(*words, "-o", tmp_path / "contigs.fa.gz", "--counts", tmp_path / "pipe") as job:
        assert (tmp_path / "pipe").read_bytes() == gzip.decompress((tmp_path / "counts.gz").read_bytes())
        output_of(job)
    assert gzip.decompress((tmp_path / "contigs.fa.gz").read_bytes()).decode() == plain


def assemble(workshop, pool, *words):
    return run(workshop.build / "assemble", "--config", pool.config, *words)


def test_a_restored_job_keeps_its_thresholds(workshop, pool, reads, tmp_path):
    saved = tmp_path / "saved"
    resume = ("--restore", saved, "--checkpoint", saved)
    strict = ("--min-count", 5, "--min-length", 300)
    wanted = assemble(workshop, pool, reads, *strict, "--checkpoint", saved)
    assert assemble(workshop, pool, *resume) == wanted

    changed = assemble(workshop, pool, reads, "--local", "--min-length", 300)
    assert changed not in (wanted, assemble(workshop, pool, reads, "--local"))
    assert assemble(workshop, pool, *resume, "--min-count", 3) == changed
    assert assemble(workshop, pool, *resume) == changed


def test_a_job_takes_no_folder_that_has_another_jobs_checkpoint(
    workshop, pool, reads, tmp_path,
):
    first, second = tmp_path / "first", tmp_path / "second"
    for folder in (first, second):
        assemble(workshop, pool, reads, "--checkpoint", folder)
    for source in ([reads], ["--restore", second]):
        with pytest.raises(Failure, match="\nassemble: .*use --restore") as end:
            assemble(workshop, pool, *source, "--checkpoint", first)
        assert "in region" not in str(end.value)


def test_a_job_goes_on_in_a_folder_that_has_moved(
    workshop, pool, reads, tmp_path,
):
    saved, moved = tmp_path / "saved", tmp_path / "moved"
    wanted = assemble(workshop, pool, reads, "--checkpoint", saved)
    saved.rename(moved)
    resume = ("--restore", moved, "--checkpoint", f"{moved}/.")
    assert assemble(workshop, pool, *resume) == wanted


def test_a_job_drops_the_results_of_a_killed_walk(workshop, pool, reads, tmp_path):
    saved = tmp_path / "saved"
    wanted = assemble(workshop, pool, reads, "--checkpoint", saved)
    events = run(*pool.command("events", "--kind", "region_created"))
    pool.run("region", "create", re.findall(r"assemble-\S+-walk", events)[-1], "--size", "1MiB")
    assert assemble(workshop, pool, "--restore", saved, "--checkpoint", saved) == wanted
    assert pool.run("status")["regions"] == 0


def test_a_job_under_nohup_outlives_a_hangup(workshop, pool, reads):
    with started("nohup", workshop.build / "assemble", reads, "--config",
                 pool.config, "--chunks-per-worker", 2, "--rest-ms", 200) as job:
        assert any("is process" in line for line in job.stderr)
        job.send_signal(signal.SIGHUP)
        assert output_of(job) == assemble(workshop, pool, reads, "--local")


def test_a_job_drops_its_region_once_the_directory_is_back(workshop, reads):
    with Pool(workshop, 3, ["silence=30s", "host_lease=30s"]) as pool:
        # The counts do not fit in the pipe, so the job waits before its drop.
        with started(workshop.build / "assemble", reads, "-o", os.devnull,
                     "--counts", "-", "--config", pool.config) as job:
            assert any("assembled in" in line for line in job.stderr)
            for directory in ("d0", "d1", "d2"):
                pool.signal(directory, signal.SIGSTOP)
            reader = threading.Thread(target=job.stdout.read)
            reader.start()
            job.stderr.readline()
            for directory in ("d0", "d1", "d2"):
                pool.signal(directory, signal.SIGCONT)
            reader.join()
            assert job.wait() == 0
        assert pool.run("status")["regions"] == 0


@contextmanager
def stopped(workshop, pool, trace, call, number, words, only=()):
    """Gives a job that is stopped at a system call, and a way to wake it."""
    # LeakSanitizer cannot run under a tracer.
    with started("strace", "-o", trace, "-E", "LSAN_OPTIONS=detect_leaks=0",
                 *only, "-e", f"trace={call}",
                 "-e", f"inject={call}:signal=STOP:when={number}",
                 workshop.build / "assemble", "--config", pool.config,
                 *words) as job:
        while not (trace.exists() and "stopped by" in trace.read_text()):
            assert job.poll() is None
            time.sleep(0.01)
        children = Path(f"/proc/{job.pid}/task/{job.pid}/children")
        process = int(children.read_text())
        try:
            yield job, lambda: os.kill(process, signal.SIGCONT)
        finally:
            if job.poll() is None:
                os.kill(process, signal.SIGKILL)


@contextmanager
def stopped_in_a_save(workshop, pool, reads, folder):
    """Gives a job whose lease has lapsed, and a call that wakes it."""
    with stopped(workshop, pool, folder.with_name("trace"), "fallocate", 2,
                 (reads, "--checkpoint", folder)) as job_and_wake:
        time.sleep(2.2)
        yield job_and_wake


def test_a_job_goes_on_after_a_pause_in_a_save(workshop, reads, tmp_path):
    with Pool(workshop, 3, SHORT_LEASE) as pool:
        with stopped_in_a_save(
                workshop, pool, reads, tmp_path / "saved") as (job, wake):
            wake()
            assert output_of(job) == assemble(workshop, pool, reads, "--local")
        assert pool.run("status")["regions"] == 0


def test_a_walk_begins_once_the_directory_is_back(workshop, reads, tmp_path):
    with Pool(workshop, 3, ["silence=60s", "host_lease=60s"]) as pool:
        # The walk's region has a client of its own, which reads the file again.
        with stopped(workshop, pool, tmp_path / "trace", "openat", 2, [reads],
                     ("-P", pool.config)) as (job, wake):
            assert any("counted in" in line for line in job.stderr)
            for directory in ("d0", "d1", "d2"):
                pool.signal(directory, signal.SIGSTOP)
            wake()
            has_waited = any("is waiting" in line for line in job.stderr)
            for directory in ("d0", "d1", "d2"):
                pool.signal(directory, signal.SIGCONT)
            assert has_waited
            assert output_of(job) == assemble(workshop, pool, reads, "--local")
        assert pool.run("status")["regions"] == 0


def test_an_old_job_leaves_its_successor_alone(workshop, reads, tmp_path):
    saved = tmp_path / "saved"
    with Pool(workshop, 3, SHORT_LEASE) as pool:
        with stopped_in_a_save(workshop, pool, reads, saved) as (job, wake):
            name = pool.run("region", "list")["regions"][0]["name"]
            pool.run("region", "drop", name, "--yes")
            pool.run("restore", saved, name)
            wake()
            with pytest.raises(Failure, match="assemble: .*(no_region|dropped)"):
                output_of(job)
        assert pool.run("status")["regions"] == 1


def test_a_job_takes_no_region_that_another_has_restored(
    workshop, pool, reads, tmp_path,
):
    saved = tmp_path / "saved"
    assemble(workshop, pool, reads, "--checkpoint", saved)
    manifest = (saved / "pagepool-manifest").read_text().split()
    name = manifest[manifest.index("region") + 1]
    pool.run("restore", saved, name)
    with pytest.raises(Failure, match="\nassemble: .*exists already"):
        assemble(workshop, pool, "--restore", saved, "--checkpoint", saved)
    pool.run("region", "drop", name, "--yes")


def test_of_two_jobs_that_restore_at_once_one_gets_the_region(
    workshop, pool, reads, tmp_path,
):
    saved = tmp_path / "saved"
    wanted = assemble(workshop, pool, reads, "--checkpoint", saved)
    resume = ("--restore", saved, "--checkpoint", saved)
    # A file is opened twice to check it, before the region is made.
    pages = ("-P", next(saved.glob("*/1.pages")))
    with stopped(workshop, pool, tmp_path / "slow", "openat", 3,
                 (*resume, "--min-count", 5), pages) as (slow, wake_slow):
        with stopped(workshop, pool, tmp_path / "quick", "fallocate", 1,
                     resume) as (quick, wake_quick):
            wake_slow()
            with pytest.raises(Failure, match="assemble: .*exists already"):
                output_of(slow)
            wake_quick()
            assert output_of(quick) == wanted
    assert pool.run("status")["regions"] == 0


def test_a_tip_is_clipped_and_still_counted(workshop, pool, tmp_path):
    genome = "".join(random.Random(1).choices("ACGT", k=1000))
    misread = genome[400:500] + ("C" if genome[500] == "A" else "A") + genome[501:510]
    reads, counts = tmp_path / "reads.fa", tmp_path / "counts"
    reads.write_text(f">right\n{genome}\n" * 5 + f">wrong\n{misread}\n" * 3)

    def lengths_and_counts(*options):
        contigs = assemble(workshop, pool, reads, "--counts", counts, *options)
        return re.findall(r"length=(\d+)", contigs), sorted(counts.read_text().splitlines())

    lengths, all_counts = lengths_and_counts("--keep-tips")
    assert lengths == ["530", "500"] and len(all_counts) == 980
    assert lengths_and_counts() == (["1000"], all_counts)
