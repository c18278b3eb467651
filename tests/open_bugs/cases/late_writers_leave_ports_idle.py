"""One deep writer starts 0.4 s before two others, in up to four pools. With --control all start together."""

import os
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

from tests.faults.__main__ import UNSHARE, run_inside
from tests.faults.harness.pool import Site
from tests.faults.scenarios.overload import deep_writers_fill_the_ports
from tests.open_bugs.harness.checks import CONTROL, verdict

if "--inside" in sys.argv:
    site = Site(Path(os.environ["PAGEPOOL_BUILD_DIR"]), Path(tempfile.mkdtemp()))
    sys.exit(run_inside(partial(deep_writers_fill_the_ports, head_start=0 if CONTROL else 0.4), site))

for _ in range(4):
    command = [*UNSHARE, sys.executable, __file__, "--inside", *sys.argv[1:]]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    found = done.stdout.splitlines()[-1]
    if "of what the ports can carry" in found:
        break
    done.check_returncode()
verdict(done.returncode != 0, found)
