"""Runs the load generator and reads its histograms."""

import json
import math
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from subprocess import Popen
from typing import Any, Optional

from harness import processes
from harness.store import Store

# Options of `pagepool bench`, with underscores for dashes. True stands for a flag.
Options = Mapping[str, object]

WARM_UP_S = 3
NOTABLE_LATENESS_US = 1000

# Over every load that this script has run.
totals: Counter[str] = Counter(wrong=0, failed=0)


@dataclass
class Window:
    """The accesses that were due in a span of time."""

    counts: Counter[float]
    seconds: float

    @property
    def rate(self) -> float:
        return self.counts.total() / self.seconds

    def quantile_us(self, share: float) -> float:
        wanted = math.ceil(share * self.counts.total())
        for latency, count in sorted(self.counts.items()):
            wanted -= count
            if wanted <= 0:
                return latency
        return math.nan


class Result:
    """One generator's output. Times are those of time.monotonic()."""

    def __init__(self, report: dict[str, Any]) -> None:
        self.report = report
        self.start: float = report.get("started_s", 0)
        self.end: float = self.start + report["duration_s"]

    def slices(self, start: float, end: float) -> list[dict[str, Any]]:
        first, last = (
            max(0, round((moment - self.start) / self.report["slice_s"])) for moment in (start, end)
        )
        return list(self.report["slices"][first:last])

    def window(self, series: str, start: float, end: float) -> Window:
        """`series` is all, watched, primary or late."""
        counts: Counter[float] = Counter()
        for piece in self.slices(start, end):
            counts.update(dict(piece[series]))
        return Window(counts, end - start)

    def describe_failures(self) -> str:
        report = self.report
        due = [i * report["slice_s"] for i, piece in enumerate(report["slices"]) if piece["failed"]]
        when = f"were due from {due[0]:.2f} to {due[-1]:.2f} s" if due else "were in the fill"
        longest = max(report[kind]["max_us"] for kind in ("reads", "writes"))
        return (f"failed: {report['failed']} accesses of a load of {report['accesses_per_s']:.0f} a second, "
                f"which {when} of {report['duration_s']:.1f}. {report['dropped']} found their client full. "
                f"The longest wait was {longest / 1000:.0f} ms, and the generator ran up to "
                f"{report['late']['max_us'] / 1000:.0f} ms late. Tries: {report['statuses']}")

    def timeline(
        self, series: str, share: float, start: float, step_s: float = 0.1
    ) -> list[tuple[float, float]]:
        """A quantile for each step from `start` on, with the step's time."""
        moments = [start + i * step_s for i in range(int((self.end - start) / step_s))]
        return [
            (moment, self.window(series, moment, moment + step_s).quantile_us(share)) for moment in moments
        ]


class Load:
    def __init__(self, process: "Popen[str]", output: Path) -> None:
        self.process = process
        self.output = output

    def await_line(self, start: str) -> None:
        processes.await_line(self.process, start)

    def pass_gate(self) -> None:
        print(file=self.process.stdin, flush=True)

    def finish(self, may_fail: bool = False) -> Result:
        """Waits for the end. With `may_fail`, refusals are the point of the run and stay out of the total."""
        self.process.wait(600)
        if self.output.stat().st_size == 0:
            raise processes.Failure(f"the generator ended with code {self.process.returncode} and no results")
        result = Result(json.loads(self.output.read_text()))
        totals.update(wrong=result.report["wrong"], failed=0 if may_fail else result.report["failed"])
        if result.report["failed"] and not may_fail:
            print(result.describe_failures())
        late_us = result.report["late"]["p99_us"]
        if late_us > NOTABLE_LATENESS_US:
            print(f"note: the generator ran {late_us:.0f} us late at p99, so it was short of CPU")
        return result

    def stop(self, may_fail: bool = False) -> Result:
        self.process.terminate()
        return self.finish(may_fail)


@contextmanager
def launched(store: Store, options: Options, cores: Optional[list[int]] = None) -> Iterator[Load]:
    """Starts a generator. By default it runs until stopped, with a thread on each of the clients' cores."""
    cores = cores or store.cores.clients
    with processes.scratch_folder() as folder:
        output = folder / "load.json"
        output.touch()
        command = list(store.load_command())
        defaults = {"threads": len(cores), "pin": True, "duration": 0, "slice": "10ms", "output": output}
        for name, value in {**defaults, **options}.items():
            if value is not False:
                command.append("--" + name.replace("_", "-") + ("" if value is True else f"={value}"))
        with processes.running(command, cores) as process:
            yield Load(process, output)


@contextmanager
def under_load(store: Store, options: Options, cores: Optional[list[int]] = None) -> Iterator[Load]:
    """A warmed-up load on a filled store, with the strictest checks."""
    with launched(store, {"filled": True, "sole_writer": True, **options}, cores) as load:
        load.await_line("running")
        time.sleep(WARM_UP_S)
        yield load


def stop_all(loads: list[Load]) -> list[Result]:
    for each in loads:
        each.process.terminate()
    return [each.finish() for each in loads]


def fill(store: Store, options: Optional[Options] = None) -> None:
    filling = {"hosts": len(store.cores.clients), "fill_only": True, "patience": "60s", **(options or {})}
    with launched(store, filling) as load:
        report = load.finish().report
    if report["failed"] > 0:
        raise processes.Failure(f"could not fill the store: {report['statuses']}")
    print(f"filled {report['completed']} pages in {report['duration_s']:.1f} s")


def steady(store: Store, options: Options, seconds: float = 3) -> dict[str, float]:
    """Rate, latency and CPU of a load on a store to which nothing else happens."""
    with under_load(store, options) as load:
        start, in_kernel = time.monotonic(), processes.cpu_seconds(store.pids(), only_system=True)
        store_cores, client_cores = processes.cores_used([store.pids(), [load.process.pid]], seconds)
        end, in_kernel = time.monotonic(), processes.cpu_seconds(store.pids(), only_system=True) - in_kernel
        result = load.stop()
    window = result.window("all", start, end)
    return {
        "accesses_per_s": window.rate,
        "p50_us": window.quantile_us(0.5),
        "p99_us": window.quantile_us(0.99),
        "late_p99_us": result.window("late", start, end).quantile_us(0.99),
        "store_cores": store_cores,
        "kernel_share": in_kernel / (end - start) / store_cores,
        "host_cores": client_cores,
        "per_cpu_second": window.rate / store_cores,
    }
