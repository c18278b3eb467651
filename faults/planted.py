"""Plants bugs in the real server, one at a time, and fails unless a scenario's record shows each."""

import argparse
import json
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent


class Bug(NamedTuple):
    name: str
    scenario: str
    file: str
    right: str
    wrong: str


BUGS = [
    Bug("reads_without_a_lease", "primary_cut_off_with_a_reader", "src/server/access/primary.cpp",
        "!backup_agrees || !incoming_agrees", "false && (!backup_agrees || !incoming_agrees)"),
    Bug("trusts_its_own_clock", "primary_paused_with_its_clock", "src/server/access/primary.cpp",
        "call.session.clock.is_within(", "true || call.session.clock.is_within("),
    Bug("serves_a_frozen_slice", "hot_drain_with_short_writes", "src/server/access/primary.cpp",
        "parts_.mover.is_frozen(access.key) ||", "(access.operation != Operation::read && "
        "parts_.mover.is_frozen(access.key)) ||"),
    Bug("moves_no_write_records", "answers_lost_across_a_move", "src/server/copying/transfers.cpp",
        "source.records.append_to(chunk_.records, range);", ""),
    Bug("serves_before_the_merge", "pause_then_crash", "src/server/access/primary.cpp",
        "placement.condition != Condition::kServed", "false"),
]


def build_with(bug: Bug, build: Path, folder: Path) -> Path:
    """Links the changed file ahead of the library that has the true one."""
    source = (ROOT / bug.file).read_text()
    if source.count(bug.right) != 1:
        raise SystemExit(f"{bug.name}: {bug.file} must have {bug.right!r} exactly once")
    folder.mkdir(parents=True, exist_ok=True)
    changed, compiled, program = folder / "changed.cpp", folder / "changed.o", folder / "pagepool"
    changed.write_text(source.replace(bug.right, bug.wrong))

    entries = json.loads((build / "compile_commands.json").read_text())
    words = shlex.split(next(entry["command"] for entry in entries if entry["file"].endswith(bug.file)))
    subprocess.run([*words[:words.index("-o")], "-w", "-o", compiled, "-c", changed], cwd=build, check=True)
    link = subprocess.check_output(["ninja", "-t", "commands", "-s", "pagepool"], cwd=build, text=True)
    output = f" {shlex.quote(str(compiled))} -o {shlex.quote(str(program))} "
    subprocess.run(link.replace(" -o pagepool ", output), shell=True, cwd=build, check=True)
    return program


def is_caught(bug: Bug, build: Path) -> bool:
    folder = build / "fault-runs/planted" / bug.name
    program = build_with(bug, build, folder)
    command = [sys.executable, "-m", "faults", bug.scenario, f"--build={build}", f"--program={program}",
               f"--output={folder}"]
    report = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True).stdout.partition("\n")[0]
    caught = "not linearizable: " in report
    print(f"{'caught' if caught else 'MISSED'} {bug.name:26} {report.removeprefix('FAIL ')}", flush=True)
    return caught


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        return 0 if all(list(pool.map(lambda bug: is_caught(bug, arguments.build.resolve()), BUGS))) else 1


if __name__ == "__main__":
    sys.exit(main())
