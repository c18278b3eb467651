"""Records load through C, Python or NBD until SIGTERM."""

import argparse
import signal
import threading
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path

from tests.faults.interfaces.history import History
from tests.faults.interfaces.through_c import ThroughC
from tests.faults.interfaces.through_nbd import ThroughNbd
from tests.faults.interfaces.through_python import ThroughPython

# Between one thread's calls, so that a small machine has time for the pool.
REST_SECONDS = 0.002


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface", choices=["c", "python", "nbd"])
    parser.add_argument("history", type=Path)
    parser.add_argument("writer", type=int)
    parser.add_argument("hot_pages", type=int, nargs="+")
    arguments = parser.parse_args()
    history = History(arguments.history, arguments.writer)
    load: ThroughC | ThroughPython | ThroughNbd
    if arguments.interface == "c":
        load = ThroughC(history, arguments.hot_pages)
    elif arguments.interface == "python":
        load = ThroughPython(history, arguments.hot_pages)
    else:
        load = ThroughNbd(history)
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())

    def work(thread: int) -> None:
        while not stop.wait(REST_SECONDS):
            load.step(thread)

    with ThreadPoolExecutor(load.threads) as pool:
        workers = [pool.submit(work, thread) for thread in range(load.threads)]
        wait(workers, return_when=FIRST_EXCEPTION)
        stop.set()
    for worker in workers:
        worker.result()


if __name__ == "__main__":
    main()
