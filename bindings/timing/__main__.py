"""Times each interface on a small and a large input, checking every answer.

Usage: PYTHONPATH=BUILD/python python3 -m bindings.timing BUILD
"""

import os
import statistics
import sys
import tempfile
from functools import partial
from pathlib import Path

from examples.demo.pool import Pool
from examples.demo.programs import Workshop, say

from .interfaces import (
    Input, Times, time_commands, time_nbd, time_native, time_python,
)

INPUTS = (Input("small", pages=16, rounds=30),
          Input("large", pages=32768, rounds=2))
# The interfaces take turns, so that a busy moment falls on all of them.
TURNS = 3

INTERFACES = {
    **{f"{language} {form}": partial(time_native, language, form)
       for language in ("c++", "c")
       for form in ("blocking", "batched", "asynchronous")},
    "python blocking": partial(time_python, False),
    "python batched": partial(time_python, True),
    "nbd": partial(time_nbd),
    "put and get": partial(time_commands),
}


def pages_per_second(
    workshop: Workshop, pool: Pool, size: Input,
) -> dict[str, dict[str, int]]:
    pool.run("region", "create", size.name, "--size", f"{size.pages * 4}KiB")
    # The first write of a page takes a frame, which no later one pays for.
    time_native("c++", "batched", workshop, pool, size)
    times: dict[str, list[Times]] = {name: [] for name in INTERFACES}
    for _ in range(TURNS):
        for name, measure in INTERFACES.items():
            times[name] += measure(workshop, pool, size)
    return {
        name: {kind: round(size.pages / statistics.median(seconds))
               for kind, seconds in zip(("write", "read"), zip(*rounds))}
        for name, rounds in times.items()}


def main(workshop: Workshop) -> None:
    results: dict[str, object] = {"cores": len(os.sched_getaffinity(0))}
    with Pool(workshop, servers=4) as pool:
        for size in INPUTS:
            say(f"{size.pages} pages{'written/s':>20}{'read/s':>10}")
            rates = pages_per_second(workshop, pool, size)
            for name, rate in rates.items():
                say(f"  {name:18}{rate['write']:10}{rate['read']:10}")
            share = min(rates["python batched"][kind] / rate
                        for kind, rate in rates["c++ batched"].items())
            say(f"  Python's batches reach {share:.0%} of the C++ rate.")
            results[size.name] = {"pages": size.pages, "pages_per_s": rates,
                                  "python_batched_vs_cpp": round(share, 3)}
    workshop.save("interfaces.json", results)


with tempfile.TemporaryDirectory(prefix="pagepool-timing-") as scratch:
    main(Workshop(Path(sys.argv[1]).resolve(), Path(scratch)))
