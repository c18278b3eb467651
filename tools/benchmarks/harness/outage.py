"""Measures what hosts see when a server fails."""

from harness.load import Result


def longest_wait_ms(result: Result, fault: float) -> float:
    """Of any access from just before the fault on, with its retries. No page was out of reach for longer."""
    return result.window("all", fault - 0.1, result.end).quantile_us(1) / 1000


def gap_ms(result: Result, fault: float) -> float:
    """Some of the watched pages may come back before others, so their gap alone could be too short."""
    gaps = (result.report[kind]["primary"] for kind in ("read_gap_ms", "write_gap_ms"))
    return float(max(longest_wait_ms(result, fault), *gaps))
