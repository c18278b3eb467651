"""Builds a program with a bug in it, in seconds, and leaves the sources and the build as they are."""

import json
import os
import re
import shlex
import shutil
import subprocess
import tempfile
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from tests.planting.edits import ROOT


class Rebuilder:
    def __init__(self, build: Path, jobs: int | None = None) -> None:
        """`build` must be up to date."""
        self.build = build
        # Shared by all bugs, since one in a header takes a hundred compilations and most take one.
        self.compilers = ThreadPoolExecutor(jobs or len(os.sched_getaffinity(0)))
        # Such as ccache. CMake leaves it out of compile_commands.json.
        self.launcher = re.findall(r"CXX_COMPILER_LAUNCHER:\w+=(.+)", (build / "CMakeCache.txt").read_text())
        self.compilations: dict[str, list[str]] = {}
        for entry in json.loads((build / "compile_commands.json").read_text()):
            words = shlex.split(entry["command"])
            self.compilations[words[words.index("-o") + 1]] = words
        # True sources that share a group with a bug, by that group's object.
        self.neighbours: dict[tuple[str, Path], Future[Path]] = {}
        self.scratch = tempfile.TemporaryDirectory(dir=build)
        self.lock = threading.Lock()
        # The objects that each of the project's files goes into.
        self.users: dict[Path, set[str]] = {}
        for record in self._ninja("deps").strip().split("\n\n"):
            heading, *files = record.splitlines()
            for file in (file.strip() for file in files if not file.strip().startswith("/usr/")):
                self.users.setdefault((build / file).resolve(), set()).add(heading.partition(":")[0])

    def _ninja(self, *tool: str) -> str:
        return subprocess.check_output(["ninja", "-t", *tool], cwd=self.build, text=True)

    def _compile(self, original: str, source: Path, output: Path, *includes: str) -> Future[Path]:
        """With the flags of the object `original`."""
        compiler, *flags, _, _, _, _ = self.compilations[original]

        def run() -> Path:
            output.parent.mkdir(parents=True, exist_ok=True)
            subprocess.run([*self.launcher, compiler, *includes, *flags, "-w", "-o", output, "-c", source],
                           cwd=self.build, check=True)
            return output

        return self.compilers.submit(run)

    def _neighbour(self, original: str, source: Path) -> Future[Path]:
        with self.lock:
            if (original, source) not in self.neighbours:
                output = Path(self.scratch.name) / f"{len(self.neighbours)}.o"
                self.neighbours[original, source] = self._compile(original, source, output)
            return self.neighbours[original, source]

    def _replace(self, original: str, sources: dict[str, str], folder: Path) -> list[Future[Path]]:
        """What to link in place of the object `original`, given that `folder` has the changed `sources`."""
        source = Path(self.compilations[original][-1])
        members = [source]
        if source.parent.name == "Unity":  # It includes several sources, by their full paths.
            members = [Path(member) for member in re.findall(r'#include "(.*)"', source.read_text())]
        changed = {ROOT / file: folder / file for file in sources}
        includes = f"-I{folder}/src", f"-I{folder}/include"
        if all(file.suffix == ".cpp" for file in changed):
            # The group is taken apart, since the bugs in it can then share all but one source each.
            return [self._compile(original, changed[member], changed[member].with_suffix(".o"), *includes)
                    if member in changed else self._neighbour(original, member) for member in members]
        joined = folder / f"{original.replace('/', '.')}.cpp"
        joined.write_text("".join(f'#include "{changed.get(member, member)}"\n' for member in members))
        return [self._compile(original, joined, joined.with_suffix(".o"), *includes)]

    def rebuild(self, program: str, sources: dict[str, str], folder: Path) -> Path:
        """Compiles what `sources` change, and links it ahead of the libraries that have the true code."""
        shutil.rmtree(folder, ignore_errors=True)
        for file, text in sources.items():
            (folder / file).parent.mkdir(parents=True, exist_ok=True)
            (folder / file).write_text(text)
        affected = set().union(*(self.users[ROOT / file] for file in sources))
        affected &= set(self._ninja("inputs", program).splitlines())
        started = [each for original in sorted(affected) for each in self._replace(original, sources, folder)]
        objects = [each.result() for each in started]

        # CMake wraps the command as `: && COMMAND && :`.
        link = [word for word in shlex.split(self._ninja("commands", "-s", program).split("&&")[1])
                if word not in affected]
        output = link.index("-o")
        subprocess.run([*link[:output], *objects, "-o", folder / program, *link[output + 2:]], cwd=self.build,
                       check=True)
        return folder / program
