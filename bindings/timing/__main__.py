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
    time_table,
)

INPUTS = (Input("small", pages=16, rounds=30),
          Input("large", pages=32768, rounds=2))
# The interfaces take turns, so that a busy moment falls on all of them.
TURNS = 3

INTERFACES = {
    **{f"{language} {form}": partial(time_native, language, form)
       for language in ("c++", "c")
       for form in ("blocking", "batched", "asynchronous", "singly", "bytes")},
    **{f"python {form}": partial(time_python, form)
       for form in ("blocking", "batched", "bytes")},
    **{f"{language} table": partial(time_table, language)
       for language in ("c++", "c", "python")},
    "nbd": partial(time_nbd),
    "put and get": partial(time_commands),
}


def figures_of(rounds: list[Times], pages: int) -> dict[str, float]:
    write, read, *cpu = (statistics.median(each) for each in zip(*rounds))
    return {"write": round(pages / write), "read": round(pages / read),
            **{kind: round(seconds / pages * 1e6, 1)
               for kind, seconds in zip(("write_us", "read_us"), cpu)}}


def pages_per_second(
    workshop: Workshop, pool: Pool, size: Input,
) -> dict[str, dict[str, float]]:
    pool.run("region", "create", size.name, "--size", f"{size.pages * 4}KiB")
    # The first write of a page takes a frame, which no later one pays for.
    time_native("c++", "batched", workshop, pool, size)
    times: dict[str, list[Times]] = {name: [] for name in INTERFACES}
    for _ in range(TURNS):
        for name, measure in INTERFACES.items():
            times[name] += measure(workshop, pool, size)
    return {name: figures_of(rounds, size.pages)
            for name, rounds in times.items()}


def main(workshop: Workshop) -> None:
    results: dict[str, object] = {"cores": len(os.sched_getaffinity(0))}
    with Pool(workshop, servers=4) as pool:
        for size in INPUTS:
            say(f"{size.pages} pages{'written/s':>20}{'read/s':>10}"
                "  and the client's CPU for each, in us")
            rates = pages_per_second(workshop, pool, size)
            for name, rate in rates.items():
                say(f"  {name:18}"
                    + "".join(f"{figure:10}" for figure in rate.values()))
            share = min(
                rates["python batched"][kind] / rates["c++ batched"][kind]
                for kind in ("write", "read"))
            say(f"  Python's batches reach {share:.0%} of the C++ rate.")
            results[size.name] = {"pages": size.pages, "pages_per_s": rates,
                                  "python_batched_vs_cpp": round(share, 3)}
    workshop.save("interfaces.json", results)


with tempfile.TemporaryDirectory(prefix="pagepool-timing-") as scratch:
    main(Workshop(Path(sys.argv[1]).resolve(), Path(scratch)))
