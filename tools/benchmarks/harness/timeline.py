"""What one machine does over time: samples of its counters, and what they say about a span of time."""

import os
import re
import time
import urllib.request
from bisect import bisect_left
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

TICKS = os.sysconf("SC_CLK_TCK")
PROGRAMS = ("pagepool", "peers", "etcd")
SERIES = re.compile(r"^pagepool_shard_(reads|writes|refusals|sent_bytes|received_bytes)_total\S* (\S+)", re.M)
# A machine has finished when it has made this much of its part. Stragglers of a later step do not count.
FINISHED = 0.999

Sample = dict[str, float]


def _machine() -> Sample:
    user, nice, system, idle, disk, irq, softirq, stolen = (
        int(word) / TICKS for word in Path("/proc/stat").read_text().split()[1:9])
    return {"busy": user + nice + system + irq + softirq, "idle": idle, "disk": disk, "stolen": stolen}


def _processes() -> Counter[str]:
    """Of the pool's programs: seconds in their own code, in the kernel, and ready with no core to run on."""
    spent: Counter[str] = Counter()
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            name, _, rest = (folder / "stat").read_text().partition("(")[2].rpartition(")")
            if name.startswith(PROGRAMS):
                user, system = map(int, rest.split()[11:13])
                queued = sum(int(file.read_text().split()[1]) for file in folder.glob("task/*/schedstat"))
                spent.update({"user": user * 1000 // TICKS, "kernel": system * 1000 // TICKS,
                              "queued": queued // 10**6})
    return spent


def sample(metrics_port: Optional[int]) -> Sample:
    """Times are in seconds."""
    taken = {"time": time.time(), **_machine(), **{key: ms / 1e3 for key, ms in _processes().items()}}
    if metrics_port:
        address = f"http://127.0.0.1:{metrics_port}/metrics"
        with suppress(OSError), urllib.request.urlopen(address, timeout=1) as page:
            for name, value in SERIES.findall(page.read().decode()):
                taken[name] = taken.get(name, 0) + float(value)
    return {key: round(value, 2) for key, value in taken.items()}


@dataclass
class Timeline:
    name: str
    samples: list[Sample]

    def steps(self, key: str, start: float, end: float) -> list[tuple[float, float]]:
        """Each rise of a counter, with its time. One that falls belonged to a process that has ended."""
        known = [each for each in self.samples if key in each]
        first, last = (bisect_left(known, moment, key=lambda each: each["time"]) for moment in (start, end))
        span = known[max(0, first - 1):last + 1]
        return [(later["time"], max(0, later[key] - each[key])) for each, later in zip(span, span[1:])]

    def total(self, key: str, start: float, end: float) -> float:
        return sum(rise for _, rise in self.steps(key, start, end))

    def finish(self, key: str, start: float, end: float) -> float:
        left = FINISHED * self.total(key, start, end)
        for moment, rise in self.steps(key, start, end):
            left -= rise
            if left <= 0:
                return moment
        return end

    def shares(self, start: float, end: float) -> dict[str, float]:
        """Of all its cores' time. `other` is in interrupts and other programs, such as tunnels."""
        spent = {key: self.total(key, start, end)
                 for key in ("busy", "user", "kernel", "disk", "stolen", "idle", "queued")}
        whole = max(1e-9, sum(spent[key] for key in ("busy", "disk", "stolen", "idle")))
        spent["other"] = max(0, spent.pop("busy") - spent["user"] - spent["kernel"])
        return {key: seconds / whole for key, seconds in spent.items()}
