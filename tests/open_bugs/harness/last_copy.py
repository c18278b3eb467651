"""The last copy of some pages is in the memory that a dead process left."""

import signal
import time

from tests.open_bugs.harness.checks import need, within
from tests.open_bugs.harness.daemons import Local


class LastCopy(Local):
    """Server s0 has crashed, and the machine of its partner s1 is lost."""

    def __init__(self) -> None:
        super().__init__()
        self.servers(2, memory="64MiB")
        self.fill_for_bench("b", "64MiB")
        self.send(signal.SIGSTOP, "s0", "s1")
        self.crash("s0")
        self.kill("s1")

    def resume(self, room_for_second_copies: bool = True) -> None:
        self.start_again("s0")
        if room_for_second_copies:
            self.server(2)
            need("new server", lambda: self.states().get("s2") == "up")
        need("eviction", lambda: self.states()["s1"] == "down")
        need("word", lambda: self.attempt("declare-current", "s0").returncode == 0)
        time.sleep(1)
        within(8, lambda: self.status()["pages_unavailable"] == 0)
