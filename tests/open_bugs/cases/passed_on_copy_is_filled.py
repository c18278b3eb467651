"""The program's own function reads a page into `out[mask]`, a copy. With --control, into a slice."""

import numpy

from tests.open_bugs.harness.calls import status_of
from tests.open_bugs.harness.checks import CONTROL, verdict
from tests.open_bugs.harness.daemons import Local

p = Local()
p.servers(2)
region = p.client(timeout=10).create_region("r", 1)
region.write(0, b"x" * 4096)
out, mask = numpy.zeros(8192, numpy.uint8), numpy.arange(8192) < 4096


def fill(target):
    region.read(0, target)


status = status_of(lambda: fill(out[:4096] if CONTROL else out[mask]))
verdict(status == "ok" and not out.any(), f"the read gave {status}, and filled {(out > 0).sum()} bytes")
