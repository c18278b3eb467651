"""The assembler is killed in its walk, and restored as its README says. With --control, while it counts."""

import os
import random
import re
import signal
import subprocess

from tests.open_bugs.harness.checks import CONTROL, said, verdict
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BUILD

p = Local()
p.servers(3)
random.seed(1)
genome = "".join(random.choices("ACGT", k=300_000))
reads, saved = p.folder / "reads.fa", p.folder / "saved"
reads.write_text(f">r\n{genome}\n" * 4)
assemble = [BUILD / "assemble", "-o", p.folder / "contigs.fa", "--workers", "2", "--checkpoint", saved]
job = subprocess.Popen([*assemble, reads], stderr=subprocess.PIPE, text=True, process_group=0)
region = re.search(r"in region (\S+)", job.stderr.readline())[1]
for line in job.stderr:
    if line.startswith("counting worker" if CONTROL else "walking worker"):
        os.killpg(job.pid, signal.SIGKILL)
        break
job.wait()
p.run("region", "drop", region, "--yes")
done = subprocess.run([*assemble, "--restore", saved], capture_output=True, text=True)
verdict(done.returncode != 0, f"--restore gave {said(done)}")
