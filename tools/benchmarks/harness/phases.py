"""When the machines finished a phase, where their time went until most had, and why the last were last."""

import math
from collections.abc import Mapping
from statistics import mean, median

from harness import program
from harness.timeline import Timeline

MOST = 0.9
LAST_SHOWN = 3
LEAST_PART = 0.001  # A machine with less of a phase's bytes had no part in it.


def show(title: str, start: float, ends: Mapping[str, float], timelines: Mapping[str, Timeline],
         work: Mapping[str, float]) -> None:
    """`ends` and `work` are by machine."""
    order = sorted(ends, key=ends.__getitem__)
    half, most, last = (ends[order[math.ceil(share * len(order)) - 1]] for share in (0.5, MOST, 1))
    program.show(title, {"machines": len(order), "half_s": half - start, "most_s": most - start,
                         "last_s": last - start})
    shares = [timelines[name].shares(start, min(most, ends[name])) for name in order if name in timelines]
    if not shares:
        return
    program.show("  until most had", {key: mean(each[key] for each in shares) for key in shares[0]})
    for name in (name for name in order[-LAST_SHOWN:] if name in timelines):
        part = work[name] / median(work.values())
        program.show(f"  {name}", {"at_s": ends[name] - start, "of_median_work": part,
                                   **timelines[name].shares(start, ends[name])})


def show_copies(start: float, end: float, timelines: Mapping[str, Timeline]) -> None:
    """Of the servers that sent or received pages in that span."""
    for role, key in (("senders", "sent_bytes"), ("receivers", "received_bytes")):
        moved = {name: each.total(key, start, end) for name, each in timelines.items()}
        work = {name: size for name, size in moved.items() if size > LEAST_PART * sum(moved.values())}
        if work:
            ends = {name: timelines[name].finish(key, start, end) for name in work}
            show(f" {role} of {sum(work.values()) / 1e6:.0f} MB, at most {max(work.values()) / 1e6:.0f} each",
                 start, ends, timelines, work)


def show_servers(start: float, end: float, timelines: Mapping[str, Timeline]) -> None:
    """Where the time of all servers' machines went, and of all others."""
    serves = {name: each.total("writes", start, end) > 0 for name, each in timelines.items()}
    for title, wanted in (("servers", True), ("others", False)):
        shares = [timelines[name].shares(start, end) for name in timelines if serves[name] == wanted]
        if shares:
            program.show(f"  {title}", {**{key: mean(each[key] for each in shares) for key in shares[0]},
                                        "most_stolen": max(each["stolen"] for each in shares)})
