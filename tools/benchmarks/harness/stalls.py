"""Stops processes for moments, as a hypervisor does that runs something else on their cores."""

import multiprocessing
import os
import random
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

# A hypervisor's time slices.
SHORTEST_S, LONGEST_S = 0.001, 0.007


def stall(pid: int, share: float) -> None:
    """Until its parent has ended. It runs on the cores that it frees, so that it wakes on time."""
    os.sched_setaffinity(0, os.sched_getaffinity(pid))
    parent = os.getppid()
    while os.getppid() == parent:
        time.sleep(random.expovariate(share / (1 - share) / ((SHORTEST_S + LONGEST_S) / 2)))
        os.kill(pid, signal.SIGSTOP)
        time.sleep(random.uniform(SHORTEST_S, LONGEST_S))
        os.kill(pid, signal.SIGCONT)


@contextmanager
def stalling(pids: list[int], share: float) -> Iterator[None]:
    """Each process loses this share of its time, independently of the others."""
    with ExitStack() as stack:
        for pid in pids if share else ():
            staller = multiprocessing.Process(target=stall, args=(pid, share))
            staller.start()
            stack.callback(os.kill, pid, signal.SIGCONT)
            stack.callback(staller.join)
            stack.callback(staller.kill)
        yield
