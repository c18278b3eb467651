"""The queue: it starts each job in its turn, as soon as there are cores for it."""

import math
import re
import shutil
import time
from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

from tests.ci import isolation, steal
from tests.ci.jobs import CACHE, Job, Kind, Result, Verdict

MOST_BUILDS = 8


class Queue:
    def __init__(self, cores: list[int], logs: Path, report: Callable[[Result], Result],
                 passes: Path = CACHE / "passes") -> None:
        """`report` gets each result as soon as there is one, and has the last word on it."""
        self.cores = cores
        self.logs = logs
        self.report = report
        self.passes = passes
        self.results: list[Result] = []
        self._began = time.monotonic()
        shutil.rmtree(logs, ignore_errors=True)
        passes.mkdir(parents=True, exist_ok=True)

    def now(self) -> float:
        return time.monotonic() - self._began

    def cores_for(self, job: Job) -> int:
        """How many it keeps from other jobs."""
        return {Kind.BUILD: 0, Kind.ALONE: len(self.cores)}.get(job.kind, min(job.cores, len(self.cores)))

    def run(self, jobs: Iterable[Job], is_wanted: Callable[[Job], bool] = lambda job: True,
            patience: float = 0) -> None:
        """No job overtakes another, so one that needs many cores is not kept waiting by small ones.

        While cores are stolen fewer jobs run at once, but enough for all to start within `patience` seconds.
        """
        jobs = list(jobs)
        latest, work = time.monotonic(), sum(job.seconds for job in jobs)
        free = list(self.cores)
        running: dict[Future[Result], list[int]] = {}

        def collect(timeout: float | None = None) -> None:
            for future in wait(running, timeout, FIRST_COMPLETED).done:
                free.extend(running.pop(future))
                self.results.append(self.report(future.result()))

        def run_on(seconds: float) -> bool:
            end = self.now() + seconds
            while running and self.now() < end:
                collect(max(0, end - self.now()))
            return bool(running)

        with ThreadPoolExecutor(len(self.cores) + MOST_BUILDS) as threads:
            for job in jobs:
                collect(timeout=0)
                count = self.cores_for(job)
                while len(free) < count and is_wanted(job):
                    collect()
                steal.wait_for_room(self.cores, run_on, latest)
                latest += patience * job.seconds / work
                if is_wanted(job):
                    free.sort()
                    own, free[:] = free[:count], free[count:]
                    running[threads.submit(self._run, job, own)] = own
            while running:
                collect()

    def _run(self, job: Job, own: list[int]) -> Result:
        log = self.logs / job.group / (re.sub(r"[^\w.+-]", "_", job.title)[:200] + ".log")
        log.parent.mkdir(parents=True, exist_ok=True)
        log.touch()
        cores = own or self.cores
        began, before = self.now(), steal.seconds_of(cores)
        if job.inputs and (self.passes / job.inputs).exists():
            return Result(job, Verdict.REMEMBERED, log, began)
        verdict = isolation.run(job, cores, log)
        if job.inputs and verdict == Verdict.PASSED:
            (self.passes / job.inputs).touch()
        busy, stolen = (now - then for now, then in zip(steal.seconds_of(cores), before))
        return Result(job, verdict, log, began, self.now() - began, len(own), busy, stolen)


def make(cores: int, *targets: str) -> Job:
    """Several builds run at once, so each takes two thirds of the cores."""
    command = ["make", "--no-print-directory", *targets, f"JOBS={math.ceil(cores * 2 / 3)}"]
    title = "+".join(target for target in targets if "=" not in target)
    return Job("make", title, command, Kind.BUILD, most_seconds=5400)
