"""Assembles a genome on a local pool while its servers come and go.

Usage: python3 -m examples.demo BUILD_FOLDER lambda|ecoli|speed|tutorial
"""

import argparse
import signal
import sys
import tempfile
from pathlib import Path

from . import ecoli, phage, speed, tutorial
from .programs import Failure, Workshop

DEMOS = {"lambda": phage.demonstrate, "ecoli": ecoli.demonstrate,
         "speed": speed.demonstrate, "tutorial": tutorial.fetch_reads}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("genome", choices=DEMOS)
    arguments = parser.parse_args()
    # Unwinding is what stops the pool.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: sys.exit("interrupted"))
    try:
        with tempfile.TemporaryDirectory(prefix="pagepool-demo-") as scratch:
            DEMOS[arguments.genome](
                Workshop(arguments.build.resolve(), Path(scratch)))
    except Failure as failure:
        sys.exit(f"The demo failed: {failure}")


main()
