"""The command line and the output that all benchmarks have."""

import argparse
import io
import json
import math
import os
import resource
import signal
import subprocess
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from harness import load, machine, processes

RESULTS = processes.BUILD / "results"

Figures = dict[str, Any]


def parser(
    description: str, parts: Iterable[str] = (), default: Sequence[str] = ()
) -> argparse.ArgumentParser:
    made = argparse.ArgumentParser(description=description)
    if default:
        made.add_argument(
            "--parts", nargs="+", choices=list(parts), default=default, help="default: %(default)s"
        )
    made.add_argument("--pages", type=int, help="pages to fill")
    made.add_argument(
        "--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of the pool"
    )
    return made


def pages(arguments: argparse.Namespace, full_size: int) -> int:
    chosen: int = arguments.pages or machine.pages_that_fit(full_size)
    if chosen < full_size:
        print(f"sized down to {chosen} pages from {full_size}")
    return chosen


def rounded(value: Any) -> Any:
    """Short numbers, and null for what could not be measured."""
    if isinstance(value, Mapping):
        return {key: rounded(item) for key, item in value.items()}
    if isinstance(value, (list, tuple)):
        return [rounded(item) for item in value]
    if isinstance(value, float):
        return None if math.isnan(value) else round(value) if abs(value) >= 1000 else round(value, 3)
    return value


def show(title: str, figures: Mapping[str, Any]) -> None:
    plain = (
        f"{key} {value}" for key, value in rounded(figures).items() if not isinstance(value, (dict, list))
    )
    print(f"{title}: {', '.join(plain)}")


def gather(parts: Sequence[str], run: Callable[[str], Figures]) -> Figures:
    """Runs each part and shows its figures at once."""
    figures: Figures = {}
    for name in parts:
        found = run(name)
        show(name, found)
        figures.update(found)
    return figures


def main(name: str, measure: Callable[[], Figures], headlines: Sequence[str],
         faults: Sequence[str] = ()) -> None:
    """Writes results/NAME.json and prints the headlines last.

    Fails if any answer was wrong, if any access failed, or unless each figure in `faults` is zero.
    """
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: sys.exit("interrupted"))
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    os.sched_setaffinity(0, machine.plan_cores().control)
    file = RESULTS / f"{name}.json"
    RESULTS.mkdir(parents=True, exist_ok=True)
    file.unlink(missing_ok=True)
    print(machine.describe())
    if machine.SCALE < 1:
        print(
            f"sized down: full size takes {machine.FULL_SIZE_CORES} cores, so rates and shards are cut to fit"
        )
    try:
        figures = measure()
    except (processes.Failure, subprocess.TimeoutExpired) as failure:
        sys.exit(f"{name}: {failure}")
    figures = rounded({**load.totals, **figures, "machine": machine.describe(), "scale": machine.SCALE})
    file.write_text(json.dumps(figures, indent=1) + "\n")
    print(f"wrote {file}")
    for key in ("wrong", "failed", *headlines):
        if isinstance(figures.get(key), dict):
            show(key, figures[key])
        elif key in figures:
            print(key, figures[key])
    if found := [key for key in ("wrong", "failed", *faults) if figures.get(key)]:
        sys.exit(f"{name}: {' and '.join(found)} must be 0")
