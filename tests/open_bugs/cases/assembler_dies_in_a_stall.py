"""One of four servers stalls for 2 s as the assembler makes its table. With --control none does."""

import contextlib
import json
import random
import signal
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, need, verdict, within
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.pool import BUILD

p = Local()
p.servers(4, memory="512MiB")
random.seed(1)
genome = "".join(random.choices("ACGT", k=100_000))
reads = p.folder / "reads.fa"
reads.write_text("".join(f">r\n{genome[at:at + 100]}\n" for at in random.choices(range(99_900), k=60_000)))
client = p.client(timeout=10)
end, count = time.monotonic() + (10 if CONTROL else 35), 0
while time.monotonic() < end:
    need("sound pool", p.is_well)
    p.need_up(4)
    job = p.launch("job", [BUILD / "assemble", reads, "--workers", 2, "-o", "/dev/null"])
    need("region", lambda: client.list_regions() or job.poll() is not None, step=0.001)
    count += 1
    # It stores the reads, sizes the table, and then grows the region. The stall begins after the first step.
    with contextlib.suppress(pagepool.NoRegion, StopIteration, KeyError):
        region = client.open_region(next(iter(client.list_regions())))
        place = json.loads(p.attempt("locate", region.name, 0, "--json").stdout or "{}")
        server = place[["primary", "backup"][count % 2]]
        within(2, lambda: region.read(region.pages - 2, bytearray(4096)) > 0, step=0.001)
        time.sleep(random.uniform(0, 0.02))
        if not CONTROL:
            p.signal(server, signal.SIGSTOP)
            time.sleep(2)
            p.signal(server, signal.SIGCONT)
    if job.wait() != 0:
        verdict(True, f"run {count} failed: {p.log('job').splitlines()[-1]}")
verdict(False, f"{count} runs succeeded")
