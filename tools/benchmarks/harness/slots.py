"""Pauses a drain's copies in every other slot of time, and compares the waits of the two kinds of slot.

Whole runs cannot show a tenth, since the tail drifts by more than that from one minute to the next.
"""

import random
import statistics
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from harness.load import Result, Window
from harness.program import Figures

# A drain's own pause waits for its moves to end, which takes seconds. Its rate takes effect at once.
PAUSED_RATE = "200kB/s"
SETTLE_S = 0.06
# Slots vary in length, so that they keep step with no timer of the pool.
SLOT_S = (0.3, 0.5)
RESAMPLES = 200

Span = tuple[float, float]


@dataclass(frozen=True)
class Pair:
    """Two slots that are neighbours."""

    paused: Span
    copying: Span


def alternate(set_paused: Callable[[bool], object], is_over: Callable[[], bool]) -> list[Pair]:
    """Leaves out the pair in which the drain ends."""

    def slot(paused: bool) -> Span:
        set_paused(paused)
        time.sleep(SETTLE_S)
        start = time.monotonic()
        time.sleep(random.uniform(*SLOT_S))
        return start, time.monotonic()

    pairs = []
    while not is_over():
        pairs.append(Pair(slot(True), slot(False)))
    return pairs[:-1]


def p99_of(windows: Sequence[Window]) -> float:
    counts: Counter[float] = Counter()
    for window in windows:
        counts.update(window.counts)
    return Window(counts, 0).quantile_us(0.99)


def compare(result: Result, series: str, pairs: Sequence[Pair]) -> Figures:
    """`low` and `high` bound the ratio with 90% confidence, by drawing the pairs again at random."""
    windows = [(result.window(series, *pair.paused), result.window(series, *pair.copying)) for pair in pairs]

    def p99s(drawn: Sequence[tuple[Window, Window]]) -> tuple[float, float]:
        return p99_of([paused for paused, _ in drawn]), p99_of([copying for _, copying in drawn])

    draw = random.Random(0)
    resampled = (p99s(draw.choices(windows, k=len(windows))) for _ in range(RESAMPLES))
    low, *_, high = statistics.quantiles([copying / paused for paused, copying in resampled], n=20)
    paused, copying = p99s(windows)
    return {"p99_paused": paused, "p99_copying": copying, "over_paused": copying / paused, "low": low,
            "high": high}
