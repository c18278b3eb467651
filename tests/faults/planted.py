"""Plants bugs in the real server and library, one at a time, and fails unless a scenario shows each."""

import argparse
import json
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
PROGRAMS = {"pagepool", "record-history", "check-history", "libstopped_clock.so"}


class Bug(NamedTuple):
    name: str
    scenario: str
    file: str
    right: str
    wrong: str
    symptom: str = "not linearizable: "


BUGS = [
    Bug("reads_without_a_lease", "primary_cut_off_with_a_reader", "src/server/access/primary.cpp",
        "!backup_agrees || !incoming_agrees", "false && (!backup_agrees || !incoming_agrees)"),
    Bug("trusts_its_own_clock", "primary_paused_with_its_clock", "src/server/access/primary.cpp",
        "call.session.clock.is_within(", "true || call.session.clock.is_within("),
    Bug("reads_a_frozen_slice", "verdict_kept_from_the_source", "src/server/access/primary.cpp",
        "parts_.mover.is_frozen(access.key) ||", "(access.operation != Operation::read && "
        "parts_.mover.is_frozen(access.key)) ||"),
    Bug("moves_no_write_records", "answers_lost_across_a_move", "src/server/copying/transfers.cpp",
        "source.records.append_to(chunk_.records, range);", ""),
    Bug("serves_before_the_merge", "pause_then_crash", "src/server/access/primary.cpp",
        "placement.condition != Condition::kServed", "false"),
    Bug("host_skips_the_checksum", "bits_flipped_in_memory", "src/host/accesses.cpp",
        "page_checksum(flight.key, payload) != answer.checksum", "false"),
    Bug("host_overruns_deadlines", "primary_paused", "src/host/accesses.cpp",
        "deadline = now + timeout", "deadline = now + 300ms + timeout", "past its deadline"),
    Bug("accepts_a_lapsed_host", "host_cut_past_its_lease", "src/server/links/sessions.cpp",
        "context_.now < it->second.lease_end", "true", "landed after it was shut out"),
]


def build_with(bug: Bug, build: Path, folder: Path) -> None:
    """Makes `folder` a build in which the changed file is linked ahead of the library with the true one."""
    source = (ROOT / bug.file).read_text()
    if source.count(bug.right) != 1:
        raise SystemExit(f"{bug.name}: {bug.file} must have {bug.right!r} exactly once")
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    changed, compiled = folder / "changed.cpp", folder / "changed.o"
    changed.write_text(source.replace(bug.right, bug.wrong))
    entries = json.loads((build / "compile_commands.json").read_text())
    words = shlex.split(next(entry["command"] for entry in entries if entry["file"].endswith(bug.file)))
    subprocess.run([*words[:words.index("-o")], "-w", "-o", compiled, "-c", changed], cwd=build, check=True)

    program = "record-history" if bug.file.startswith("src/host/") else "pagepool"
    link = subprocess.check_output(["ninja", "-t", "commands", "-s", program], cwd=build, text=True)
    output = shlex.join([str(compiled), "-o", str(folder / program)])
    subprocess.run(link.replace(f"-o {program}", output), shell=True, cwd=build, check=True)
    for name in PROGRAMS - {program}:
        (folder / name).symlink_to(build / name)


def is_caught(bug: Bug, build: Path) -> bool:
    folder = build / "fault-runs/planted" / bug.name
    build_with(bug, build, folder)
    command = [sys.executable, "-m", "tests.faults", bug.scenario, f"--build={folder}"]
    report = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True).stdout.partition("\n")[0]
    caught = bug.symptom in report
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
