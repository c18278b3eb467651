"""Ctrl-C comes as a batch of 3 million writes has begun. With --control it has 200,000."""

import os
import signal
import threading
import time

import numpy

from tests.open_bugs.harness.checks import CONTROL, judge, need, require
from tests.open_bugs.harness.daemons import Local


def press_ctrl_c() -> None:
    watched = p.client(timeout=20).open_region("r")
    need("start", lambda: any(watched.fetch_add_many(range(0, 20_000, 100), 0, 0)), step=0.005)
    pressed.append(time.process_time())  # A busy machine adds nothing to this clock.
    os.kill(os.getpid(), signal.SIGINT)


p = Local()
p.servers(3)
region = p.client(timeout=60).create_region("r", 20_000)
pages = numpy.random.default_rng(1).integers(0, region.pages, 200_000 if CONTROL else 3_000_000)
signal.signal(signal.SIGINT, signal.default_int_handler)
pressed = []
threading.Thread(target=press_ctrl_c).start()
try:
    region.fetch_add_many(pages, 0, 1)
except KeyboardInterrupt:
    judge({"seconds": round(time.process_time() - pressed[0], 1)}, at_most={"seconds": 1})
require(False, "the batch ended first")
