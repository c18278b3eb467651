"""The part of bench_scale.py in which guests read one page far more often than its thread could answer."""

import time
from contextlib import ExitStack

from harness import load, machine
from harness.agents import RANKS, WATCH_S, set_apart, start_agents, start_loads, window_of
from harness.pool import REGION, SPARE, filled_pool
from harness.program import Figures

MACHINES = machine.scaled(6)
# The reads among the 567,000 accesses a second that Zipf 0.99 gives one page at the real size.
HOT_RATE = machine.scaled(454_000)
OTHER_RATE = machine.scaled(20_000)


def measure(pages: int, settings: list[str]) -> Figures:
    """One more machine uses all pages: alone, beside the hot page, once the rebalancer has seen to that, and
    while its server is replaced."""
    names = [f"m{number}" for number in range(MACHINES)]
    with filled_pool(pages, settings, shards=2) as pool, ExitStack() as stack:
        apart, rest = set_apart(pool, 2)
        start_agents(stack, rest, names, 1)
        others = start_loads(stack, apart, ["apart"], {"hosts": 1, "rate": OTHER_RATE, "slice": "100ms"})
        spans = {"alone": (time.monotonic() - 2, time.monotonic())}
        options = {"hosts": RANKS, "pages": 1, "reads": 1, "rate": HOT_RATE / MACHINES, "slice": "100ms"}
        readers = start_loads(stack, rest, names, options)
        time.sleep(WATCH_S)
        spans["hot"] = (time.monotonic() - WATCH_S, time.monotonic())
        pool.call("rebalance", "--now", "--wait")
        time.sleep(1 + WATCH_S)
        spans["rebalanced"] = (time.monotonic() - WATCH_S, time.monotonic())
        pool.add_server()
        time.sleep(WATCH_S)
        start = time.monotonic()
        pool.replace(pool.call("locate", REGION, 0)["primary"], SPARE)
        spans["drain"] = (start, time.monotonic())
        *hot, other = load.stop_all(readers + others)
    figures: Figures = {"offered_per_s": HOT_RATE, "drain_s": spans["drain"][1] - start}
    for name, span in spans.items():
        figures[f"others_{name}_p99_us"] = window_of([other], *span).quantile_us(0.99)
        figures[f"others_{name}_late_p99_us"] = other.window("late", *span).quantile_us(0.99)
        if name != "alone":
            window = window_of(hot, *span)
            figures |= {f"{name}_per_s": window.rate, f"{name}_p99_us": window.quantile_us(0.99)}
    return figures
