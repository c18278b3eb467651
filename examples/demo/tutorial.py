"""Fetches the reads that the guide's tutorial counts."""

import shutil

from .programs import Workshop, say


def fetch_reads(workshop: Workshop) -> None:
    path = workshop.build / "reads.fq.gz"
    shutil.copyfile(workshop.example("bowtie2-examples", "reads_1.fq.gz"), path)
    say(f"Wrote {path}")
