"""TRIAL. Counts system calls and packets on the rack, with the switches of src/runtime/trial.h in turn."""

import argparse
import mmap
import os
import random
import re
import resource
import statistics
import subprocess
import threading
import time
from collections import Counter, defaultdict
from contextlib import ExitStack
from pathlib import Path

import bench_drain
from harness import drain, load, machine, rack

HEADER = (Path(__file__).parents[2] / "src/runtime/trial.h").read_text()
KNOBS, STATS = (re.findall(r"\w+", re.search(rf"class {name} {{(.*?)}}", HEADER, re.S)[1]) for name in ("Knob", "Stat"))

parser = argparse.ArgumentParser()
parser.add_argument("slots", nargs="*", default=["-"])
parser.add_argument("--base", default="")
parser.add_argument("--rounds", type=int, default=6)
parser.add_argument("--slot", type=float, default=0.15)
parser.add_argument("--pages", type=int, default=200_000)
parser.add_argument("--shards", type=int, default=machine.shards())
parser.add_argument("--load", type=int, default=machine.scaled(188_000))
parser.add_argument("--hosts", type=int, default=400)
parser.add_argument("--traffic", nargs="+", default=["uniform"])
parser.add_argument("--leases", action="store_true")
parser.add_argument("--agent", action="store_true")
parser.add_argument("--perf", nargs="*")
parser.add_argument("--drain", action="store_true")
parser.add_argument("--during", type=int, default=0, help="slots take turns in so many replacements")
given = parser.parse_args()
given.servers, given.set, given.link, given.burst, given.queue = 4, [], "5gbit", "80kb", "4mb"
rack.enter_namespaces(as_root=True)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
os.sched_setaffinity(0, machine.plan_cores().control)
os.environ["PAGEPOOL_TRIAL"] = "/dev/shm/trial"
Path("/dev/shm/trial").write_bytes(bytes(1 << 20))
with open("/dev/shm/trial", "r+b") as file:
    words = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")


def switch(text):
    chosen = dict(pair.split("=") for pair in f"{given.base},{text}".split(",") if "=" in pair)
    assert set(chosen) <= set(KNOBS)
    for index, name in enumerate(KNOBS):
        words[index] = int(chosen.get(name, 0))


def middle(values):
    low, median, high = statistics.quantiles(values)
    return f"{median:.0f}({low:.0f}-{high:.0f})"


def sample(pool):
    found = Counter({name: sum(words[64 + 32 * who + at] for who in range(words[63])) for at, name in enumerate(STATS)})
    for pid in pool.pids("s"):
        row = re.search(r"eth0:(.*)", Path(f"/proc/{pid}/net/dev").read_text())[1].split()
        found.update({"in": int(row[1]), "out": int(row[9])})
    found.update(time=time.monotonic(), stolen=machine.stolen_seconds())
    return found


switch("")
with bench_drain.filled_pool(given) as pool, ExitStack() as stack:
    cores = bench_drain.start_agent(stack, pool) if given.agent else pool.cores.clients
    if given.drain or given.during:
        pool.add_server()
    for traffic in given.traffic:
        extra = {"write-only": {"reads": 0}, "lone": {"hosts": 1, "rate": False, "reads": 1, "threads": 1},
                 **bench_drain.TRAFFIC}[traffic]
        spans, sums = defaultdict(list), defaultdict(Counter)
        with load.under_load(pool, {"hosts": given.hosts, "rate": given.load, "spin": True, "watch": "s0", **extra}, cores) as clients:
            if given.drain:
                sent = pool.pages_sent()
                done = drain.measure(pool, clients, lambda: bench_drain.replace_one(pool, []))
                seen = done.latency("watched")
                print(f"{given.base or '-'}: k/s {(pool.pages_sent() - sent) / done.seconds / 1e3:.0f}",
                      *(f"{q} {seen[q + '_us_before']:.0f}>{seen[q + '_us_during']:.0f}>{seen[q + '_us_after']:.0f}" for q in ("p50", "p90", "p99")),
                      f"ratio {seen['p99_ratio']:.2f} max {seen['max_us_during']:.0f} stolen {done.stolen:.3f}")
                break
            if given.perf is not None:
                subprocess.run(["perf", "record", "-q", "-g", "-e", "cpu-clock", "-F", "2000", "-o", "/tmp/packets.perf", "-C",
                                ",".join(str(core) for server in pool.cores.servers[:4] for core in server), "sleep", "3"])

            def take_turns(phase, goes_on=lambda: True):
                for slot in random.sample(given.slots, len(given.slots)):
                    switch(slot)
                    time.sleep(0.02)
                    before = sample(pool)
                    time.sleep(given.slot)
                    after = sample(pool)
                    if goes_on():
                        spans[phase + slot].append((before["time"], after["time"]))
                        sums[phase + slot].update(after - before)

            for _ in range(given.rounds):
                take_turns("")
            for number in range(given.during):
                old, new = ("s4", "s0") if number % 2 else ("s0", "s4")
                mover = threading.Thread(target=pool.replace, args=(old, new))
                mover.start()
                while mover.is_alive():
                    take_turns("D ", mover.is_alive)
                pool.call("drain", old, "--cancel")
            result = clients.stop()
        for slot in sorted(spans):
            windows, got = [result.window("watched" if given.during else "all", *span) for span in spans[slot]], sums[slot]
            count = sum(result.window("all", *span).counts.total() for span in spans[slot])
            us = lambda name: f"{name} {got[name + 's'] / count:.2f}x{got[name + '_ns'] / max(got[name + 's'], 1) / 1e3:.1f}"
            print(traffic[:7], slot, "p50/99", *(middle([w.quantile_us(q) for w in windows]) for q in (0.5, 0.99)),
                  f"us {got['busy_ns'] / count / 1e3:.1f}", *(us(name) for name in ("send", "recv", "dsend", "drecv", "join", "help") if got[name + "s"]),
                  *(f"{name} {got[name] / count:.2f}" for name in ("in", "out", "epolls", "empty", "sleeps", "timers", "options") if got[name] / count > 0.005),
                  f"late {statistics.median(result.window('late', *span).quantile_us(0.99) for span in spans[slot]):.0f}",
                  f"k/s {got['bulk'] / 4150 / got['time'] / 1e3:.0f} n {len(windows)}",
                  f"st {got['stolen'] / got['time']:.2f}")
    print(dict(load.totals))
