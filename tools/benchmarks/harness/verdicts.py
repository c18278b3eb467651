"""Turns what the observer and the crowd recorded into figures, and says whether those can be trusted."""

import math
from collections import Counter
from collections.abc import Sequence

from harness.load import Result, Window
from harness.program import Figures

BEFORE_S = 6
AFTER_S = 3
# The observer measures itself, and not the pool, if its lateness is more than this share of p99.
MOST_LATENESS = 0.5
LEAST_CARRIED = 0.97
# A generator that is later than this at p99 sends its accesses in bursts.
MOST_DIRECT_LATENESS_US = 1000


def waits(result: Result, start: float, end: float) -> Figures:
    """What the observer saw of an event. It ran for BEFORE_S before that, and for AFTER_S afterwards."""
    # The slice in which the event begins belongs to it.
    first = start - result.report["slice_s"] / 2
    spans = {"before": (first - BEFORE_S, first), "during": (first, end), "after": (end, end + AFTER_S)}

    def quantiles(series: str, share: float) -> dict[str, float]:
        return {name: result.window(series, *span).quantile_us(share) for name, span in spans.items()}

    p50, p99, p999 = (quantiles("watched", share) for share in (0.5, 0.99, 0.999))
    late = quantiles("late", 0.99)
    return {
        "s": end - start,
        "p99_before": p99["before"],
        "p99": p99["during"],
        "p99_after": p99["after"],
        "p99_ratio": p99["during"] / p99["before"],
        "p99_over_after": p99["during"] / p99["after"],
        "p999": p999["during"],
        "max_ms": quantiles("all", 1)["during"] / 1000,
        "valid": all(late[name] <= MOST_LATENESS * p99[name] for name in ("before", "during")),
        "more": {"p50": p50, "p999": p999, "late_p99": late, "all_pages_p99": quantiles("all", 0.99),
                 "p99_each_second": [p99 for _, p99 in result.timeline("watched", 0.99, start, 1)]},
    }


def extra_work(counted: Counter[str]) -> Figures:
    """From the servers' counters. A refusal, which may be a redirection, leads to one more attempt."""
    served = counted["reads"] + counted["writes"]
    return {"parked_percent": 100 * counted["access_parked"] / served,
            "refused_percent": 100 * counted["refusals"] / served, "counted": dict(counted)}


def crowd_figures(results: Sequence[Result], offered: float, start: float, end: float,
                  most_lateness_us: float = math.inf) -> Figures:
    """A pool that is offered less than it should be has too easy a time, so that makes a run invalid."""
    seen = Window(Counter(), end - start)
    late = Window(Counter(), end - start)
    rate = 0.0
    for result in results:
        slice_s = result.report["slice_s"]
        # Whole slices only, since a rate needs their true length.
        first = result.start + math.ceil((start - result.start) / slice_s) * slice_s
        last = result.start + math.floor((end - result.start) / slice_s) * slice_s
        window = result.window("all", first, last)
        rate += window.rate if last > first else 0
        seen.counts.update(window.counts)
        late.counts.update(result.window("late", first, last).counts)
    return {
        "per_s": rate,
        "p50": seen.quantile_us(0.5),
        "p99": seen.quantile_us(0.99),
        "max_ms": seen.quantile_us(1) / 1000,
        "late_p99": late.quantile_us(0.99),
        "valid": rate >= LEAST_CARRIED * offered and late.quantile_us(0.99) <= most_lateness_us,
    }
