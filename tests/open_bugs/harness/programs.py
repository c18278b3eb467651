"""What runs beside a pool: an agent, loads, and programs that a case compiles."""

import contextlib
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path

import pagepool

from tests.open_bugs.harness.checks import need, require
from tests.open_bugs.harness.pool import BINARY, BUILD, Pool


def compile_client(source: str, program: Path, language: str = "c++") -> None:
    compiler = ["g++", "-std=c++20"] if language == "c++" else ["gcc", "-std=c17"]
    words = [
        *compiler,
        "-O2",
        "-pthread",
        "-Iinclude",
        "-x",
        language,
        "-",
        f"-L{BUILD}",
        f"-Wl,-rpath,{BUILD}",
    ]
    done = subprocess.run([*words, "-lpagepool", "-o", program], input=source, capture_output=True, text=True)
    require(done.returncode == 0, "does not compile: " + " ".join(done.stderr.split())[:150])


class Agent:
    """`pagepool agent`, which ends with the `with` block."""

    def __init__(self, pool: Pool, *options: object, prefix: Sequence[str] = ()):
        self.pool, self.options, self.prefix = pool, options, prefix
        self.log = pool.folder / "agent.log"

    def start(self) -> "Agent":
        with open(self.log, "w") as log:
            self.process = subprocess.Popen(
                [*self.prefix, BINARY, "agent", *map(str, self.options)],
                env=self.pool.environment(),
                stdout=log,
                stderr=log,
            )
        need("agent", lambda: "joined the pool" in self.log.read_text())
        return self

    def stop(self, number: int = signal.SIGKILL) -> None:
        self.process.send_signal(number)
        self.process.wait()

    def restart(self, number: int = signal.SIGTERM) -> None:
        self.stop(number)
        self.start()

    def cache_mib(self) -> int:
        files = Path(f"/proc/{self.process.pid}/fd").iterdir()
        return next(file.stat().st_blocks for file in files if "pagepool-cache" in file.readlink().name) >> 11

    __enter__ = start

    def __exit__(self, *exception: object) -> None:
        self.stop()


@contextlib.contextmanager
def traffic(pool: Pool, mib: int) -> Iterator[None]:
    """Region `r` holds random bytes, checked at the end. Region `live` takes checked accesses meanwhile."""
    pool.SIZE = mib << 20
    pool.run("region", "create", "r", "--size", f"{mib}MiB")
    pool.fill()
    pool.run("bench", "--region", "live", "--size", "8MiB", "--fill-only")
    words = "bench --region live --filled --rate 2000 --duration 5min".split()
    load = subprocess.Popen([BINARY, *words], env=pool.environment(), stdout=subprocess.PIPE, text=True)
    try:
        yield
        pool.check("at the end")
    finally:
        load.terminate()
        summary = load.communicate()[0]
    require(load.returncode == 0, f"the live traffic failed: {summary[-80:]}")


class Counter(threading.Thread):
    """Adds 1 to a word of 512 pages, round after round. Each old value must be the count of rounds."""

    def __init__(self, config: Path):
        super().__init__(daemon=True)
        self.client = pagepool.Client(config, timeout=2)
        self.region = self.client.create_region("count", 4096)
        self.rounds = 0
        self.ending = False
        self.failed = False

    def add(self) -> Sequence[int]:
        call: Callable[[], Sequence[int]] = partial(self.region.fetch_add_many, range(0, 4096, 8), 0, 1)
        while True:
            try:
                return call()
            except (pagepool.Lost, pagepool.Corrupt, pagepool.Fenced, pagepool.NoRegion):
                self.failed = True
                raise
            except pagepool.Error as error:
                if isinstance(error, pagepool.LeaseExpired):
                    with contextlib.suppress(pagepool.Error):
                        self.client.renew()
                call = error.retry
                time.sleep(0.01)

    def run(self) -> None:
        while not self.ending:
            require(all(value == self.rounds for value in self.add()), "WRONG DATA in a counter")
            self.rounds += 1
            time.sleep(0.005)

    def finish(self, seconds: float = 20) -> bool:
        """Whether the last round ended."""
        self.ending = True
        self.join(seconds)
        return not self.is_alive() and not self.failed and self.rounds > 0
