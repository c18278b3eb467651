"""Runs seeds against real processes and checks each history. `run` builds what this needs and calls it."""

import argparse
import collections
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

from cluster import AGENT, DIRECTORIES, HOSTS, ROOMY, SERVERS, Cluster
from nemesis import ALLOWED, FIRST_SERVERS, HABITS, PROFILES, ROLES, SETTINGS, Nemesis
from probes import PROBES

HEAL_SECONDS = 60
CORRUPTIONS = ["stale_read", "lost_write", "refused_write_lands", "added_twice", "swap_ignores_value",
               "range_too_long", "read_after_drop", "restored_wrongly", "late_return", "rerun_adds_twice",
               "damage_returned", "zeros_for_a_lost_page", "unversioned_stale_read", "unversioned_wrong_sum",
               "unversioned_write_lost", "count_too_low"]
GUESTS = [["h2", "h3"], ["h2", "h3", "h4", "h10"], ["h2", "h3", "h6", "h7"], ["h2", "h3", "h5", "h6", "h10", "h11"],
          ["h2", "h3", "h4", "h5"]]


def await_healing(pool):
    began = time.monotonic()
    while time.monotonic() < began + HEAL_SECONDS:
        status = pool.admin("status")
        if status and status["pages_lost"] and "lost" not in pool.allowed:
            return pool.log("breach", text=f"P2: {status['pages_lost']} pages are lost", status=status)
        serving = {s["name"] for s in status["servers"] if s["in_touch"]} if status else set()
        if serving >= set(filter(pool.alive, SERVERS)) and pool.has_two_copies() and pool.etcd_voters() == 3:
            return pool.log("healed", ms=int((time.monotonic() - began) * 1000))
        time.sleep(0.2)
    pool.log("breach", text=f"healing: not whole {HEAL_SECONDS} s after the last fault",
             status=pool.admin("status"), etcd_voters=pool.etcd_voters())


def black_out(pool):
    """With the pool whole and still, stops every directory, and has the idle host read."""
    pool.admin("rebalance", "--off")
    end = time.monotonic() + 5
    while (status := pool.admin("status") or {}).get("moves_in_flight", 1) and time.monotonic() < end:
        time.sleep(0.1)
    if status.get("moves_in_flight", 1) or not pool.has_two_copies():
        return
    pool.log("directories_stopped")
    for name in DIRECTORIES:
        pool.signal(name, signal.SIGSTOP)
    pool.wake_idle_host()
    with contextlib.suppress(subprocess.TimeoutExpired):
        pool.processes["h9"].wait(6)
    for name in DIRECTORIES:
        pool.signal(name, signal.SIGCONT)


def record(options, seed, profile, folder):
    pool = Cluster(options.pagepool, options.build / "recorder", folder, seed, (options.one_clock or seed % 2 == 1) and "stopped" not in profile,
                   GUESTS[seed % len(GUESTS)], options.set + SETTINGS.get(profile, []))
    try:
        if profile.startswith("full"):
            pool.size = ["--memory", f"{28 + seed % 3 * 8}MiB", "--overcommit"]
        if profile.startswith("tight"):
            pool.size = ["--memory", f"{68 + seed % 3 * 2}MiB"]
        if "zones" in profile:
            pool.zones = {name: f"z{i % (2 + seed // 2 % 2)}" for i, name in enumerate(SERVERS + ROOMY)}
        if "clocks" in profile:
            pool.clock = options.build / "clock.so"
        pool.allow(*ALLOWED.get(profile, []))
        pool.set_habits(HABITS.get(profile, 0))
        pool.up(SERVERS[:FIRST_SERVERS.get(profile, len(SERVERS) - 2)])
        nemesis = Nemesis(pool, seed, profile)
        nemesis.keep_old_disks()
        for host in HOSTS:
            pool.start_host(host, ROLES[host])
        time.sleep(0.5)
        pool.true_guests()
        nemesis.run(options.seconds)
        if nemesis.failed:
            raise RuntimeError("the nemesis failed")
        for name in ROOMY if profile.startswith("full") else []:
            pool.start(name)
        await_healing(pool)
        if nemesis.cut_for_good:
            pool.heal(nemesis.cut_for_good)
            await_healing(pool)
        if profile == "damage" and (pool.admin("status") or {}).get("evictions", 1):
            pool.allow("corrupt")
        time.sleep(0.5)
        black_out(pool)
        for name in SERVERS + DIRECTORIES + ["e0", "e1", "e2", AGENT] + HOSTS:
            if name in pool.processes and not pool.alive(name) and (name not in HOSTS or pool.processes[name].returncode):
                pool.log("breach", text=f"healing: {name} ended by itself with {pool.processes[name].returncode}")
        for host in HOSTS:
            pool.signal(host, signal.SIGTERM)
        for host in HOSTS:
            try:
                pool.processes[host].wait(20)
            except subprocess.TimeoutExpired:
                pool.log("breach", text=f"deadline: host {pool.numbers[host]} did not end in 20 s")
            pool.kill(host)
        for role in ["cure"] * ("corrupt" in pool.allowed) + ["sweep"]:
            pool.start_host("h0", role)
            with contextlib.suppress(subprocess.TimeoutExpired):  # The checker counts the pages that were not read.
                pool.processes["h0"].wait(30)
            pool.kill("h0")
        (folder / "status.json").write_text(json.dumps(pool.admin("status")))
    finally:
        pool.down()
        shutil.rmtree(folder / "old", ignore_errors=True)


def check(options, folder, *words):
    done = subprocess.run([options.build / "checker", *words, folder], stdout=subprocess.PIPE, text=True)
    if done.returncode == 3:
        return None
    if done.returncode not in (0, 1):
        raise RuntimeError(f"the checker failed on {folder}")
    return json.loads(done.stdout)


def probe(options, scratch):
    breaches = 0
    for name in options.probes or PROBES:
        folder = scratch / f"{name}-{os.getpid()}"
        pool = Cluster(options.pagepool, None, folder, 0, False, **getattr(PROBES[name], "needs", {}))
        try:
            pool.up(SERVERS[:4])
            broken, seen = PROBES[name](pool)
        finally:
            pool.down()
        print(f"{name}: {'BREACH' if broken else 'ok'}: {seen}", flush=True)
        breaches += broken
        if not broken:
            shutil.rmtree(folder)
    print(json.dumps({"probes": len(options.probes or PROBES), "breaches": breaches}))
    return 1 if breaches else 0


def main():
    parser = argparse.ArgumentParser(prog="run", description="Checks pagepool's promises under seeded faults.")
    parser.add_argument("--build", type=Path, required=True, help=argparse.SUPPRESS)
    parser.add_argument("--seeds", type=int, default=len(PROFILES), help="how many seeds (default: one for each profile)")
    parser.add_argument("--first", type=int, default=1, help="the first seed (default 1)")
    parser.add_argument("--seconds", type=float, default=22, help="seconds of faults in each (default 22)")
    parser.add_argument("--pagepool", type=Path, default="build/pagepool", help="the program under test")
    parser.add_argument("--scratch", type=Path, help="where histories go (default: in the tool's build folder)")
    parser.add_argument("--keep", action="store_true", help="keep the histories of seeds that pass too")
    parser.add_argument("--profile", choices=PROFILES, action="append",
                        help="a mix of faults, or several to take in turn by the seed (default: all)")
    parser.add_argument("--tolerate", action="append", default=[], metavar="TEXT",
                        help="count breaches that have this text, and do not fail for them")
    parser.add_argument("--one-clock", action="store_true", help="use read leases on even seeds too")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=DURATION",
                        help="a setting of the pool, other than host_lease")
    parser.add_argument("--until-breach", action="store_true", help="stop at the first seed that fails")
    parser.add_argument("--probes", nargs="*", metavar="NAME", help="run directed probes instead: " + ", ".join(PROBES))
    options = parser.parse_args()
    options.pagepool = options.pagepool.resolve()
    scratch = (options.scratch or options.build / "runs").resolve()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if options.probes is not None:
        return probe(options, scratch)

    def unexcused(result):
        return [line for line in result["breaches"] if not any(text in line for text in options.tolerate)]

    totals, breaches, untried = collections.Counter(), 0, list(CORRUPTIONS)
    for seed in range(options.first, options.first + options.seeds):
        profiles = options.profile or list(PROFILES)
        folder, profile = scratch / f"seed{seed}-{os.getpid()}", profiles[seed % len(profiles)]
        record(options, seed, profile, folder)
        result = check(options, folder)
        found = unexcused(result)
        for text in options.tolerate:
            totals["seeds_with: " + text] += any(text in line for line in result["breaches"])
        totals["seeds"] += 1
        for corruption in [] if found or options.until_breach else list(untried):
            if corrupted := check(options, folder, "-corrupt", corruption):
                untried.remove(corruption)
                totals["corruptions_caught"] += bool(unexcused(corrupted))
                found += [] if unexcused(corrupted) else [f"checker: it missed the corruption {corruption}"]
        for name, value in result["figures"].items():
            totals[name] = max(totals[name], value) if name.startswith("max_") else totals[name] + value
        breaches += len(found)
        with open(scratch / "figures.jsonl", "a") as figures:
            print(json.dumps({"seed": seed, "profile": profile, **result}), file=figures)
        print(f"seed {seed} ({profile}): {'BREACH' if found else 'ok'}, {result['figures']['ops']} operations, "
              f"{result['figures'].get('faults', 0)} faults", flush=True)
        for line in found[:12]:
            print("  " + line, flush=True)
        if found or options.keep:
            (folder / "result.json").write_text(json.dumps(result, indent=1))
            print(f"  kept in {folder}", flush=True)
        else:
            shutil.rmtree(folder)
        if found and options.until_breach:
            break
    print(json.dumps({"breaches": breaches, **dict(sorted(totals.items()))}))
    return 1 if breaches else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
