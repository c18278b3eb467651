"""E. coli on 8 processes: undisturbed, with a drain, and through faults."""

import filecmp
import gzip
import os
import signal
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from .assembly import Assembler, Progress
from .pool import Pool
from .programs import Failure, Workshop, output_of, pause, run, say, started

WORKERS = 8
SERVERS = 5
COVERAGE = 20
REPEATS = 5
PAUSE_S = 7  # Longer than a client's lease.
# So that there is counting left to disturb once some has been done.
IN_STEPS = ("--chunks-per-worker", 4)

Disturbance = Callable[[Pool, Progress], None]


def simulate_reads(workshop: Workshop) -> Path:
    say(f"Simulating {COVERAGE}x Illumina reads of E. coli 536")
    packed = workshop.example("bowtie-examples", "NC_008253.fna.gz")
    genome = workshop.scratch / "genome.fa"
    genome.write_bytes(gzip.decompress(packed.read_bytes()))
    run("art_illumina", "-ss", "HS25", "-l", 150, "-f", COVERAGE, "-rs", 1,
        "-na", "-i", genome, "-o", workshop.scratch / "reads")
    return workshop.scratch / "reads.fq"


def compare_with_jellyfish(reads: Path, counts: Path) -> None:
    say("Counting with jellyfish")
    table, theirs, ours = (
        counts.with_suffix(name) for name in (".jf", ".theirs", ".ours"))
    run("jellyfish", "count", "-m", 31, "-C", "-s", "20M", "-t", WORKERS,
        "-o", table, reads)
    run("jellyfish", "dump", "-c", "-o", theirs, table)
    for unsorted, result in ((theirs, theirs), (counts, ours)):
        run("env", "LC_ALL=C", "sort", "-o", result, unsorted)
    if not filecmp.cmp(theirs, ours, shallow=False):
        raise Failure("the k-mer counts differ from jellyfish's")
    say("The k-mer counts equal jellyfish's.")
    for path in (table, theirs, ours):
        path.unlink()


def replacement(pool: Pool) -> list[object]:
    """Starts one more server. Returns the command that moves s0 to it."""
    pool.add_server()
    return pool.command("replace", "s0", f"s{SERVERS}", "--wait")


def leave_alone(pool: Pool, progress: Progress) -> None:
    pass


def replace_a_server(pool: Pool, progress: Progress) -> None:
    # Pages that were never written cost nothing to move.
    progress.wait_for(r"counting: (\d+)")
    command = replacement(pool)
    progress.require_counting("the drain began")
    start = time.monotonic()
    run(*command)
    when = "after" if progress.has_said("counted in") else "during"
    say(f"    the drain took {time.monotonic() - start:.2f} s and ended "
        f"{when} the counting")


def cause_faults(pool: Pool, progress: Progress) -> None:
    worker = int(progress.wait_for(r"worker 1 is process (\d+)"))
    progress.wait_for(r"counting: (\d+)")
    say(f"Pausing worker 1 for {PAUSE_S} s and replacing s0")
    pause(worker)
    try:
        with started(*replacement(pool)) as replace:
            time.sleep(0.2)
            say("Killing s2")
            pool.signal("s2", signal.SIGKILL)
            time.sleep(PAUSE_S)
            output_of(replace)
        say("Stopping s0, which is empty, and waking worker 1")
        pool.signal("s0", signal.SIGTERM)
        progress.require_counting("the faults were")
    finally:
        os.kill(worker, signal.SIGCONT)


def time_job(
    workshop: Workshop, assembler: Assembler, disturb: Disturbance,
) -> dict[str, float]:
    with Pool(workshop, SERVERS) as pool:
        with assembler.on(pool, *IN_STEPS,
                          shown=disturb is cause_faults) as progress:
            disturb(pool, progress)
    return {"job_s": float(progress.wait_for(r"assembled in (\S+)")),
            "counting_s": float(progress.wait_for(r"counted in (\S+)"))}


def describe(seconds: list[float]) -> str:
    return (f"{statistics.median(seconds):.2f} s "
            f"({min(seconds):.2f} to {max(seconds):.2f})")


def demonstrate(workshop: Workshop) -> None:
    reads = simulate_reads(workshop)
    assembler = Assembler(workshop, [reads], WORKERS)
    compare_with_jellyfish(reads, assembler.counts)

    say(f"Assembling with {WORKERS} processes on {SERVERS} servers")
    runs = {"faults": [time_job(workshop, assembler, cause_faults)]}

    say("Timing the job, and checking each run in the same way")
    for _ in range(REPEATS):
        for name, disturb in (("calm", leave_alone),
                              ("drain", replace_a_server)):
            times = time_job(workshop, assembler, disturb)
            runs.setdefault(name, []).append(times)
            say(f"    {name}: {times['job_s']:.2f} s, of which counting "
                f"{times['counting_s']:.2f} s")

    for key, label in (("job_s", "The job"), ("counting_s", "Its counting")):
        calm, drain = ([times[key] for times in runs[name]]
                       for name in ("calm", "drain"))
        ratio = statistics.median(drain) / statistics.median(calm)
        say(f"{label} takes {describe(calm)} without a drain, and "
            f"{describe(drain)} with one: {ratio - 1:+.0%}.")
    workshop.save("ecoli.json", runs)
