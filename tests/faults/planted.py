"""Plants bugs in the real server and library, one at a time, and fails unless a scenario shows each."""

import argparse
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path
from typing import NamedTuple

from tests.planting.edits import ROOT, Edit, changed_sources
from tests.planting.rebuild import Rebuilder
from tests.support import share

# A scenario makes a bug's moment likely, but on real processes it cannot make it certain.
ATTEMPTS = 3


class Bug(NamedTuple):
    name: str
    scenario: str
    file: str
    right: str
    wrong: str
    symptom: str = "not linearizable: "
    # It is planted only in a build with this value of PAGEPOOL_SANITIZE.
    sanitizer: str = ""
    # Takes out a second guard that would hide the loss of the first.
    also: tuple[Edit, ...] = ()

    def sources(self) -> dict[str, str]:
        return changed_sources(self.name, [Edit(self.file, self.right, self.wrong), *self.also])


BUGS = [
    Bug("reads_without_a_lease", "primary_cut_off_with_a_reader", "src/server/access/primary.cpp",
        "!backup_agrees || !incoming_agrees", "false && (!backup_agrees || !incoming_agrees)"),
    Bug("trusts_its_own_clock", "primary_paused_with_its_clock", "src/server/access/primary.cpp",
        "call.session.clock.is_within(", "true || call.session.clock.is_within(",
        also=(Edit("src/server/access/primary.cpp", "!context_.may_go_back(grant.clock) &&", ""),
              Edit("src/server/access/primary.cpp", "awaits_write(call, only(access.key))", "false"))),
    Bug("reads_a_frozen_slice", "verdict_kept_from_the_source", "src/server/access/primary.cpp",
        "parts_.mover.awaits_decision(access.key)", "false"),
    Bug("moves_no_write_records", "answers_lost_across_a_move", "src/server/copying/transfers.cpp",
        "source.records.append_to(chunk_.records, range);", ""),
    Bug("steps_miss_earlier_steps", "small_batches_through_a_drain_and_a_crash", "src/protocol/steps.cpp",
        "apply_patches(Bytes(patches).subspan(earlier), draft);", "std::ignore = earlier;"),
    Bug("serves_before_the_merge", "pause_then_crash", "src/server/access/primary.cpp",
        "placement.condition != Condition::kServed",
        "placement.condition != Condition::kServed && access.operation != Operation::read"),
    Bug("client_skips_the_checksum", "bits_flipped_in_memory", "src/client_core/access/replies.cpp",
        "page_checksum(flight.key, payload) != answer.checksum", "false"),
    Bug("client_overruns_deadlines", "primary_paused", "src/client_core/access/accesses.cpp",
        "deadline = now + timeout", "deadline = now + 300ms + timeout", "past its deadline"),
    Bug("check_trusts_the_table", "server_dies_with_the_directories", "src/directory/admin/status.cpp",
        "return shard->usage.copies == 0 ||", "return true ||", "the check passed"),
    Bug("check_trusts_recent_word", "check_with_servers_paused", "src/directory/admin/status.cpp",
        ".followed >= roll_call", ".followed + roll_call >= roll_call", "the check passed"),
    Bug("accepts_a_lapsed_client", "client_cut_past_its_lease", "src/server/links/sessions.cpp",
        "context_.now < lease_end", "true", "landed after it was shut out"),
    Bug("revives_a_lapsed_guest", "guest_paused_and_guest_fenced", "src/agent/guest_leases.cpp",
        "stamp < voucher.lease_end", "true", "served after its lease"),
    Bug("records_by_the_agent", "agent_killed_and_stopped", "src/server/access/primary.cpp",
        "const ClientId client = call.writer();", "const ClientId client = call.session.client;"),
    Bug("drop_ignores_caches", "cached_region_dropped", "src/directory/serving/region_closer.cpp",
        "!caches_.is_recalled()", "false", "a dropped region was read from a cache"),
    Bug("batch_crowds_out_renewals", "batch_of_the_largest_size", "src/client_core/access/attempts.cpp",
        "if (!routes.has_room(*link, flight.writes())) return waits.wait_for_room(slot, link->shard, now); "
        "if (!link->allowance.is_used_up(now))", "if (true)", "the batch got",
        also=(Edit("src/client/batches.cpp", "kStartsInTurn = 4096", "kStartsInTurn = 1U << 30U"),
              Edit("src/client/batches.cpp", "kLongestTurn = 1ms", "kLongestTurn = 1h"),
              Edit("src/client_core/order/lineup.h", "kMostAtStake = Doubts::kMost",
                   "kMostAtStake = 1U << 30U"))),
    Bug("repeats_its_doubts", "doubts_left_by_idle_clients", "src/client_core/links/shard_links.cpp",
        "catch_up(link.confirmed, user_.confirmation())", "user_.confirmation()", "idle traffic went"),
    Bug("readmits_a_fenced_client", "client_back_from_a_timeout", "src/directory/serving/client_index.cpp",
        "return !is_listed(id);", "return !table_.clients().contains(id);",
        "it was served"),
    Bug("misses_a_restore", "primary_and_reader_restored", "src/runtime/own_clock.cpp",
        "read_origin() != origin_", "false"),
    Bug("queues_without_limit", "client_asks_without_reading", "src/runtime/links/link_table.cpp",
        "link.output.size() > kPauseBacklog", "false", "grew by",
        also=(Edit("src/server/scheduling/admission.h",
                   "std::min(attempts_, std::max(first_attempts_, need.attempts))",
                   "double{kMostAwaited}"),)),
    Bug("merge_forgets_a_successor", "survivor_stalls_again_in_its_merge",
        "src/directory/table/transitions.cpp",
        "std::ranges::copy(lineage.survivor_successors, std::back_inserter(sources));", ""),
    Bug("shards_race", "crash_after_a_move", "src/server/access/primary.cpp",
        "++context_.counters.writes;", "static uint64_t shared; context_.counters.writes = ++shared;",
        "ThreadSanitizer: data race", sanitizer="thread"),
]


def build_with(bug: Bug, rebuilder: Rebuilder) -> Path:
    """Makes a folder like the build's, in which one program has the bug."""
    program = "record-history" if bug.file.startswith(("src/client_core/", "src/client/")) else "pagepool"
    folder = rebuilder.rebuild(program, bug.sources(), rebuilder.build / "planted" / bug.name).parent
    for entry in rebuilder.build.iterdir():
        if entry.name != "fault-runs" and not (folder / entry.name).exists():
            (folder / entry.name).symlink_to(entry)
    return folder


def is_caught(bug: Bug, folder: Path) -> bool:
    command = [sys.executable, "-m", "tests.faults", bug.scenario, f"--build={folder}"]
    for attempt in range(1, ATTEMPTS + 1):
        output = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True).stdout
        report = output.partition("\n")[0]
        caught = bug.symptom in report
        verdict = "caught" if caught else "MISSED" if attempt == ATTEMPTS else "again "
        print(f"{verdict} {bug.name:26} {report.removeprefix('FAIL ')}", flush=True)
        if caught:
            return True
    return False


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.faults.planted", description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="names of bugs, with wildcards")
    parser.add_argument("--build", type=lambda path: Path(path).resolve(), default="build")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--step", choices=["build", "run"], help="do only this one")
    share.declare(parser)
    arguments = parser.parse_args()
    (sanitizer,) = re.findall(r"PAGEPOOL_SANITIZE:\w+=(.*)", (arguments.build / "CMakeCache.txt").read_text())
    bugs = [bug for bug in BUGS if bug.sanitizer == sanitizer
            and any(fnmatch(bug.name, pattern) for pattern in arguments.patterns)]
    if not bugs:
        parser.error("no bug for this build matches")
    bugs = share.take(bugs, arguments)

    with ThreadPoolExecutor(arguments.jobs) as pool:
        # All are built first, so that no scenario competes with a compiler.
        if arguments.step != "run":
            rebuilder = Rebuilder(arguments.build)
            list(pool.map(lambda bug: build_with(bug, rebuilder), bugs))
        if arguments.step == "build":
            return 0
        caught = sum(pool.map(lambda bug: is_caught(bug, arguments.build / "planted" / bug.name), bugs))
    print(f"{caught} of {len(bugs)} planted bugs were caught")
    return 0 if caught == len(bugs) else 1


if __name__ == "__main__":
    sys.exit(main())
