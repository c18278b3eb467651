"""Sparse regions are created until the table has the 2,000,000 runs that docs/sizing.md allows. With no
fault, the directory must still answer. It needs 3 GB of memory. --control stops at two regions.
"""

import threading
import time

import pagepool

from tests.open_bugs.harness.checks import CONTROL, verdict, within
from tests.open_bugs.harness.daemons import Local


p = Local()
for n in range(4):
    p.server(n, "--overcommit")
p.need_up(4)
client, made = p.client(directory_timeout=60), []


def stepped_down():
    return "no longer leading" in p.log("d0")


def create():
    for attempt in range(12):
        if len(made) == (2 if CONTROL else 8) or stepped_down():
            return
        try:
            made.append(client.create_region(f"r{attempt}", 2**36 - 1))
        except pagepool.Error as error:
            print(f"region {len(made) + 1}: {type(error).__name__}: {error}")
            time.sleep(1)


creator = threading.Thread(target=create, daemon=True)
creator.start()
within(75, lambda: stepped_down() or not creator.is_alive())
print(f"{len(made)} regions were made, of 262,144 runs each")
within(3, stepped_down)
answers = within(28, lambda: p.attempt("status").returncode == 0)
print("".join(line + "\n" for line in p.log("d0").splitlines() if "leading" in line), end="")
running = all(process.poll() is None for process in p.processes.values())
verdict(
    not answers,
    (
        "the directory answers"
        if answers
        else f"`status` has had no answer for 28 s; every process runs: {running}"
    ),
)
