"""One run of the assembler, followed through its progress messages."""

import filecmp
import re
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import IO

from .pool import Pool
from .programs import Failure, Workshop, run, say, started


class Progress:
    """What the assembler has said so far."""

    def __init__(self, messages: IO[str], shown: bool) -> None:
        self._text = ""
        self._ended = False
        self._changed = threading.Condition()
        self.follower = threading.Thread(
            target=self._follow, args=(messages, shown))
        self.follower.start()

    def wait_for(self, pattern: str) -> str:
        """Returns the group in `pattern`, once a message matches it."""
        with self._changed:
            while not (match := re.search(pattern, self._text)):
                if self._ended:
                    raise Failure(f"the assembler stopped:\n{self._text}")
                self._changed.wait()
        return match[1]

    def has_said(self, text: str) -> bool:
        return text in self._text

    def require_counting(self, event: str) -> None:
        if self.has_said("counted in"):
            raise Failure(f"the counting was over before {event}")

    def _follow(self, messages: IO[str], shown: bool) -> None:
        for line in messages:
            if shown:
                say(f"    {line.rstrip()}")
            with self._changed:
                self._text += line
                self._changed.notify()
        with self._changed:
            self._ended = True
            self._changed.notify()


class Assembler:
    """Assembles in local memory, then checks each later run against that."""

    def __init__(
        self, workshop: Workshop, reads: Sequence[Path], workers: int,
    ) -> None:
        self._scratch = workshop.scratch
        self._reads = reads
        self._command = [workshop.build / "assemble", "--workers", workers]
        say("Assembling in local memory, to have the right answer")
        run(*self._command, *reads, "--local", *self._outputs("local"))
        self.counts = self._scratch / "local.counts"

    @contextmanager
    def on(
        self, pool: Pool, *options: object, shown: bool = True,
        restore: Path | None = None,
    ) -> Iterator[Progress]:
        """Runs beside the block, which begins when the workers do."""
        source = ["--restore", str(restore)] if restore else self._reads
        with started(*self._command, *source, "--config", pool.config,
                     *options, *self._outputs("pool")) as process:
            assert process.stderr
            progress = Progress(process.stderr, shown)
            try:
                progress.wait_for(r"worker 1 is process (\d+)")
                yield progress
                if process.wait() != 0:
                    raise Failure(progress.wait_for(r"(assemble: .*)"))
            finally:
                # The pipe must not be closed under the thread that reads it.
                process.terminate()
                progress.follower.join()
        for kind in ("counts", "contigs"):
            local, pooled = (
                self._scratch / f"{how}.{kind}" for how in ("local", "pool"))
            if not filecmp.cmp(local, pooled, shallow=False):
                raise Failure(f"the {kind} differ from those in local memory")
            pooled.unlink()
        if shown:
            say("The k-mer counts and the contigs equal those of the run in "
                "local memory.")

    def _outputs(self, name: str) -> list[object]:
        return ["--output", self._scratch / f"{name}.contigs",
                "--counts", self._scratch / f"{name}.counts"]
