"""Measures a load before and during a drain of any store."""

import time
from collections.abc import Callable
from dataclasses import dataclass

from harness import processes
from harness.load import Load, Result
from harness.store import Store

# The tail before the drain is measured twice, for this long each time, so that its noise is known.
BEFORE_S = 3
AFTER_S = 1


@dataclass
class Drain:
    start: float
    end: float
    result: Result
    store_cores: float
    host_cores: float

    @property
    def seconds(self) -> float:
        return self.end - self.start

    def latency(self, series: str) -> dict[str, float]:
        earlier = self.result.window(series, self.start - 2 * BEFORE_S, self.start - BEFORE_S)
        before = self.result.window(series, self.start - BEFORE_S, self.start)
        during = self.result.window(series, self.start, self.end)
        after = self.result.window(series, self.end, self.end + AFTER_S)
        return {
            "p99_us_before": before.quantile_us(0.99),
            "p99_us_during": during.quantile_us(0.99),
            "p99_us_after": after.quantile_us(0.99),
            "p99_ratio": during.quantile_us(0.99) / before.quantile_us(0.99),
            "control_p99_ratio": before.quantile_us(0.99) / earlier.quantile_us(0.99),
            "p999_us_before": before.quantile_us(0.999),
            "p999_us_during": during.quantile_us(0.999),
            "p999_ratio": during.quantile_us(0.999) / before.quantile_us(0.999),
            "max_us_before": max(earlier.quantile_us(1), before.quantile_us(1)),
            "max_us_during": during.quantile_us(1),
            "p50_us_before": before.quantile_us(0.5),
            "p50_us_during": during.quantile_us(0.5),
            "accesses_per_s_before": before.rate,
            "accesses_per_s_during": during.rate,
        }

    def timeline(self, series: str) -> list[tuple[float, float]]:
        """Seconds from the drain's start, and p99."""
        return [
            (moment - self.start, p99)
            for moment, p99 in self.result.timeline(series, 0.99, self.start - BEFORE_S)
        ]


def measure(store: Store, load: Load, drain: Callable[[], object]) -> Drain:
    """Calls `drain`, which returns when the server is empty, and then stops the load."""
    time.sleep(2 * BEFORE_S)
    groups = [store.pids(), [load.process.pid]]
    before = [processes.cpu_seconds(pids) for pids in groups]
    start = time.monotonic()
    drain()
    end = time.monotonic()
    store_cores, host_cores = (
        (processes.cpu_seconds(pids) - used) / (end - start) for pids, used in zip(groups, before)
    )
    time.sleep(AFTER_S)
    return Drain(start, end, load.stop(), store_cores, host_cores)
