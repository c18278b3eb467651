"""Stops processes for moments, as a hypervisor does that runs something else on their cores."""

import ctypes
import multiprocessing
import os
import random
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

# A hypervisor's time slices.
SHORTEST_S, LONGEST_S = 0.001, 0.007
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ANY_THREAD = 0x40000000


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


@contextmanager
def hanging(thread: int) -> Iterator[None]:
    """Stops one thread, while the others of its process run."""

    def trace(request: int) -> None:
        if ctypes.CDLL(None, use_errno=True).ptrace(request, thread, None, None) != 0:
            raise OSError(ctypes.get_errno(), f"ptrace {request:#x} of {thread}")

    trace(PTRACE_SEIZE)
    trace(PTRACE_INTERRUPT)
    os.waitpid(thread, ANY_THREAD)
    try:
        yield
    finally:
        trace(PTRACE_DETACH)
