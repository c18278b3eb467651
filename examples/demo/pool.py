"""A pool on this machine, and what an operator or an accident does to it."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from .programs import Failure, Workshop, output_of, pause, run, started

# If process $0 is killed and leaves a pool in $2, takes that down with program $1.
JANITOR = '''while kill -0 "$0"; do [ -f "$2/pool.toml" ] || exit; sleep 1; done; "$1" down --dir "$2"'''
# Daemons get the sizes that they would choose for the whole machine, even in a test that has few cores.
CORES = min(os.cpu_count() or 1, 20)


class Pool:
    def __init__(
        self, workshop: Workshop, servers: int, settings: Sequence[str] = (),
    ) -> None:
        self._program = workshop.build / "pagepool"
        shards = 2 if CORES >= 4 * servers else 1
        self._options = ["--servers", servers, "--memory", "1GiB", "--shards", shards,
                         *(f"--set={setting}" for setting in settings)]
        self.folder = Path(tempfile.mkdtemp(dir=workshop.scratch))
        self.config = self.folder / "pool.toml"

    def __enter__(self) -> "Pool":
        try:
            run(self._program, "up", "--dir", self.folder, *self._options)
        except SystemExit:
            self.__exit__()
            raise
        janitor = ["setsid", "--fork", "sh", "-c", JANITOR, os.getpid(), self._program, self.folder]
        subprocess.run(list(map(str, janitor)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        return self

    def __exit__(self, *exception: object) -> None:
        run(self._program, "down", "--dir", self.folder)

    def command(self, *words: object) -> list[object]:
        return [self._program, *words, "--config", self.config]

    def run(self, *words: object) -> Any:
        return json.loads(run(*self.command(*words, "--json")))

    def server(self, name: str) -> Any:
        servers = self.run("status")["servers"]
        return next(server for server in servers if server["name"] == name)

    def add_server(self) -> None:
        run(self._program, "up", "--dir", self.folder, "--add")

    def restart(self, name: str) -> None:
        run(self._program, "up", "--dir", self.folder, "--restart", name)

    def signal(self, server: str, number: signal.Signals) -> None:
        """SIGKILL stands for the loss of a machine, so it takes a server's memory too."""
        if number == signal.SIGKILL:
            pool = tomllib.loads(self.config.read_text())["pool"]
            for folder in Path("/dev/shm").glob(f"pagepool-{pool}-*-{server}"):
                shutil.rmtree(folder)
        process = int((self.folder / f"{server}.pid").read_text())
        if number == signal.SIGSTOP:
            pause(process)
        else:
            os.kill(process, number)

    def agent_command(self) -> list[object]:
        return self.command("agent", "--threads", min(4, (CORES + 3) // 4))

    @contextmanager
    def agent(self) -> Iterator[None]:
        """Programs that start in the block share this machine's agent."""
        with started(*self.agent_command()) as agent:
            assert agent.stderr
            if not any("joined" in line for line in agent.stderr):
                raise Failure("the agent did not start")
            yield

    @contextmanager
    def load(self, *options: object) -> Iterator[dict[str, Any]]:
        """Runs checked load beside the block, then fills in its report."""
        report: dict[str, Any] = {}
        command = self.command("bench", *options, "--duration", 0, "--json")
        with started(*command) as bench:
            assert bench.stderr
            any(line.startswith("running") for line in bench.stderr)
            yield report
            bench.terminate()
            report.update(json.loads(output_of(bench)))
        if report["failed"] or report["wrong"]:
            raise Failure(f"the background load had errors: {report}")
