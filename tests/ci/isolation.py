"""Runs one job on its own cores, with its own processes, network, /dev/shm and temporary folder."""

import os
import re
import shlex
import subprocess
import tempfile
from pathlib import Path

from tests.ci.jobs import LOGS, Job, Kind, Verdict

# A job sizes itself by its own cores, and is no part of the `make` that started the queue.
HIDDEN = ("MAKEFLAGS", "MAKELEVEL", "MFLAGS", "JOBS", "SEED", "PERCENT")


def in_namespaces(job: Job) -> list[str]:
    """When the job ends, the kernel ends every process that it has left."""
    unshare = ["unshare", "--mount", "--pid", "--mount-proc", "--kill-child"]
    steps = ["mount -t tmpfs -o size=100% memory /dev/shm"]
    # Untimed jobs open no socket. Removing thousands of networks takes a lock that a scenario's cuts need.
    if job.kind != Kind.UNTIMED:
        unshare.append("--net")
        steps.append("ip link set lo up")
    if job.scratch:
        steps += [f"mount --mkdir -t tmpfs memory {shlex.quote(str(job.scratch))}", "export TMPDIR=/dev/shm"]
    if os.geteuid() == 0:
        steps.append('"$@"')
    else:
        unshare += ["--map-current-user", "--keep-caps"]
        steps.append('setpriv --inh-caps=-all --ambient-caps=-all "$@"')
    # The shell stays as the first process, which ignores signals and has the orphans to reap.
    return [*unshare, "sh", "-c", " && ".join(steps) + "; exit $?", "-"]


def run(job: Job, cores: list[int], log: Path) -> Verdict:
    command = ["setpriv", "--pdeathsig=KILL", "taskset", "-c", ",".join(map(str, cores)),
               *(in_namespaces(job) if job.kind != Kind.BUILD else []), "env", "--default-signal",
               *(word.replace(LOGS, str(log.parent)) for word in job.command)]
    inherited = {name: value for name, value in os.environ.items() if name not in HIDDEN}
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary, log.open("a") as output:
        os.chmod(temporary, 0o1777)  # Some tests act as another user.
        try:
            done = subprocess.run(command, cwd=job.directory, timeout=job.most_seconds,
                                  env={**inherited, "TMPDIR": temporary, **job.environment},
                                  stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        except subprocess.TimeoutExpired:
            print(f"\nFAIL still running after {job.most_seconds:.0f} s", file=output)
            return Verdict.HUNG
    if done.returncode != 0:
        return Verdict.FAILED
    has_skipped = job.skip_pattern and re.search(job.skip_pattern, log.read_text(errors="replace"))
    return Verdict.SKIPPED if has_skipped else Verdict.PASSED
