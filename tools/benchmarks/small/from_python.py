"""The additions of main.cpp, from NumPy arrays through the Python package, with every sum checked."""

import argparse
import time

import numpy

import pagepool

PAGE_WORDS = pagepool.PAGE_SIZE // 8


def main(plan: argparse.Namespace) -> None:
    words = numpy.random.default_rng(1).integers(plan.pages * PAGE_WORDS, size=plan.operations)
    pages, offsets, addends = words // PAGE_WORDS, words % PAGE_WORDS * 8, 1 + words % 7
    with pagepool.Client(plan.config, timeout=60, max_in_flight=plan.in_flight) as client:
        region = client.open_region(plan.region)
        input("ready\n")
        start = time.monotonic()
        for first in range(0, plan.operations, plan.batch):
            part = slice(first, first + plan.batch)
            region.fetch_add_many(pages[part], offsets[part], addends[part])
        input(f"seconds {time.monotonic() - start}\n")
        sums = numpy.empty(plan.pages * PAGE_WORDS, dtype=numpy.int64)
        region.read_many(range(plan.pages), sums)
    print("wrong", numpy.count_nonzero(sums != numpy.bincount(words, addends, len(sums))))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--config", "--region"):
        parser.add_argument(name, required=True)
    for name in ("--operations", "--pages", "--batch", "--in-flight"):
        parser.add_argument(name, type=int, required=True)
    parser.add_argument("--kind", choices=["add"])
    main(parser.parse_args())
