"""Programs of earlier commits, built from the repository's history and kept in the user's cache."""

import hashlib
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.ci.jobs import CACHE
from tests.faults.harness.waiting import require

ROOT = Path(__file__).resolve().parents[2]
RELEASE_0_1_0 = "d966c0d"
RELEASE_0_3_0 = "0891cfe"
RELEASE_0_4_0 = "ad3050a2"
RELEASE_0_5_0 = "be8eeec"
RELEASE_0_6_0 = "a71883be"
LIBRARY = "libpagepool.so"
PROGRAMS = ["pagepool", "record-history", LIBRARY]
JOIN = Path(__file__).with_name("join.cmake")


def base_commit() -> str:
    """The commit from which a running pool must upgrade to the working tree."""
    return Path(__file__).with_name("base.txt").read_text().strip()


def folder_of(commit: str) -> Path:
    """Its name changes with whatever else goes into a build."""
    inputs = [PROGRAMS, JOIN.read_text(), (ROOT / "tools/cmake/Unity.cmake").read_text(),
              subprocess.check_output(["c++", "--version"])]
    return CACHE / "earlier" / f"{commit}-{hashlib.sha256(repr(inputs).encode()).hexdigest()[:8]}"


def build_of(commit: str, build: Path, jobs: int = 1) -> Path:
    """The folder that has the PROGRAMS and headers of `commit`. It appears only once it is whole."""
    folder = folder_of(commit)
    if folder.exists():
        return folder
    archive = subprocess.run(["git", "-C", ROOT, "archive", commit], stdout=subprocess.PIPE)
    require(archive.returncode == 0, f"this needs commit {commit}: run it in a clone with the whole history")
    print(f"Building {commit}.", flush=True)
    work = build / "earlier" / commit
    shutil.rmtree(work, ignore_errors=True)
    work.mkdir(parents=True)
    subprocess.run(["tar", "-x", "-C", work], input=archive.stdout, check=True)
    subprocess.run(["cmake", "-S", work, "-B", work / "build", "-G", "Ninja", "--log-level=WARNING",
                    f"-DCMAKE_PROJECT_INCLUDE={JOIN}"], check=True)
    subprocess.run(["ninja", "--quiet", "-C", work / "build", f"-j{jobs}", *PROGRAMS], check=True)
    folder.parent.mkdir(parents=True, exist_ok=True)
    partial = Path(tempfile.mkdtemp(dir=folder.parent))
    for program in PROGRAMS:
        shutil.copy(work / "build" / program, partial)
    shutil.move(work / "include", partial)
    partial.rename(folder)
    shutil.rmtree(work)
    return folder


if __name__ == "__main__":
    for earlier in (base_commit(), RELEASE_0_6_0, RELEASE_0_5_0, RELEASE_0_4_0, RELEASE_0_3_0, RELEASE_0_1_0):
        build_of(earlier, Path(sys.argv[1]).resolve(), jobs=int(sys.argv[2]))
