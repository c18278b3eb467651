"""Runs other programs, and makes sure that none outlives the demo."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path


class Failure(Exception):
    pass


def say(text: str) -> None:
    print(text, flush=True)


def has_running_thread(process: int) -> bool:
    for thread in Path(f"/proc/{process}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            if (thread / "stat").read_text().rpartition(") ")[2][0] not in "TZX":
                return True
    return False


def pause(process: int) -> None:
    """Returns once every thread has stopped, which can be well after the signal was sent."""
    os.kill(process, signal.SIGSTOP)
    while has_running_thread(process):
        time.sleep(0.001)


def run(*command: object, cwd: Path | None = None) -> str:
    """Returns the output of a command, which must succeed."""
    words = [str(word) for word in command]
    done = subprocess.run(words, cwd=cwd, capture_output=True, text=True)
    if done.returncode != 0:
        raise Failure(f"{' '.join(words)}\n{done.stdout}{done.stderr}")
    return done.stdout


@contextmanager
def started(*command: object) -> Iterator["subprocess.Popen[str]"]:
    """Runs a command beside the block, with both its outputs piped."""
    with subprocess.Popen(
        [str(word) for word in command], text=True,
        stdout=subprocess.PIPE, stderr=subprocess.PIPE,
    ) as process:
        try:
            yield process
        finally:
            process.terminate()


def output_of(process: "subprocess.Popen[str]") -> str:
    """Waits for a started command, which must succeed."""
    output, errors = process.communicate()
    if process.returncode != 0:
        raise Failure(f"{process.args!r}\n{output}{errors}")
    return output


@dataclass(frozen=True)
class Workshop:
    """Where the programs are, and where their files may go."""

    build: Path
    scratch: Path

    def save(self, name: str, results: object) -> None:
        path = self.build / "results" / name
        path.parent.mkdir(exist_ok=True)
        path.write_text(json.dumps(results, indent=1) + "\n")
        say(f"Wrote {path}")

    def example(self, package: str, name: str) -> Path:
        """A file that a Debian package installs as documentation."""
        listed = run("dpkg", "-L", package).splitlines()
        path = next(Path(line) for line in listed if Path(line).name == name)
        if path.exists():
            return path
        # Slim images leave documentation out when they install.
        unpacked = self.scratch / package
        if not unpacked.exists():
            run("apt-get", "download", package, cwd=self.scratch)
            archive = next(self.scratch.glob(f"{package}_*.deb"))
            run("dpkg-deb", "-x", archive, unpacked)
        return unpacked / path.relative_to("/")
