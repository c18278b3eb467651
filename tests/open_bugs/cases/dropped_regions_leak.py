"""A long-lived client does not grow with the regions that it once opened and that another client has
dropped.

--control: the long-lived client drops them itself.
"""

import os
import subprocess
import sys

import pagepool

from tests.open_bugs.harness.checks import CONTROL
from tests.open_bugs.harness.pool import bare_pool


WORKER = """
import sys, pagepool
with pagepool.Client(timeout=30) as client:
    for line in sys.stdin:
        client.open_region("job").fetch_add(0, 0, 1)
        if line.strip() == "drop":
            client.drop_region("job")
        print(int(open("/proc/self/statm").read().split()[1]) * 4, flush=True)
"""
control = CONTROL
sizes = []
with bare_pool("--directories", 1, "--servers", 3, "--shards", 2, "--memory", "64MiB", "--overcommit") as p:
    worker = subprocess.Popen(
        [sys.executable, "-c", WORKER],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env={**os.environ, "PAGEPOOL_CONFIG": str(p.config)},
    )
    try:
        with pagepool.Client(p.config, directory_timeout=60) as owner:
            for job in range(110):
                owner.create_region("job", 2**30)  # 4 TiB, of which one page is written.
                print("drop" if control else "keep", file=worker.stdin, flush=True)
                sizes.append(int(worker.stdout.readline()))
                if not control:
                    owner.drop_region("job")
    finally:
        worker.kill()
        worker.wait()
grown = (sizes[-1] - sizes[9]) / 1024
print(f"the worker's resident KiB after 10, 60 and 110 jobs: {sizes[9]}, {sizes[59]}, {sizes[-1]}")
print(f"BUG: it grew by {grown:.0f} MiB in 100 jobs whose regions are all gone" if grown > 8 else "ok")
sys.exit(1 if grown > 8 else 0)
