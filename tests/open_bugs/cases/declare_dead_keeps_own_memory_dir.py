"""A killed server whose --memory-dir is below the top of a tmpfs is declared dead. --control: at the top."""

import time
from pathlib import Path

from tests.open_bugs.harness.checks import CONTROL, need, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
memory = Path("/dev/shm" if CONTROL else "/dev/shm/own")
memory.mkdir(exist_ok=True)
p.servers(4, "--memory-dir", memory)
p.fill_for_bench("b", "64MiB")
p.crash("s3")
need("declaration", lambda: p.attempt("declare-dead", "s3", "--yes").returncode == 0)
time.sleep(1)
left = sum(file.stat().st_blocks for file in memory.glob("*-s3/*")) >> 11
verdict(left > 0, f"the dead server holds {left} MiB")
