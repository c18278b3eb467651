"""Trial only: changes the switches at random during drains. slots.py SHAPE KIND SECONDS VARIANT..."""
import argparse, mmap, os, pickle, random, resource, subprocess, sys, threading, time
from collections import Counter, defaultdict
from contextlib import ExitStack
import bench_drain, bench_tarnby
from dataclasses import replace
from harness import load, machine, rack, tarnby

NAMES = "gen c reno a out chunkus r late w pause yc p in h y i".split()
shape, kind, seconds, *variants = sys.argv[1:]
rack.enter_namespaces()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
os.makedirs("/tmp/pace", exist_ok=True)
os.environ["PAGEPOOL_KNOBS"] = f"/proc/1/fd/{(fd := os.memfd_create('knobs'))}"
os.ftruncate(fd, 4096)
knobs = memoryview(mmap.mmap(fd, 4096)).cast("q")

def limit(pool, rate, burst):
    for name in pool.names("s"):
        words = ["root", "tbf", "rate", rate, "burst", burst, "limit", "4mb"]
        subprocess.run(["tc", "qdisc", "change", "dev", name, *words], check=True)
        subprocess.run([*rack.entering(pool.pid(name)), "tc", "qdisc", "change", "dev", "eth0", *words], check=True)

fill = load.fill
def quick_fill(pool):
    time.sleep(1)
    limit(pool, "40gbit", "2mb")
    fill(pool)
load.fill = quick_fill

def resent(pool):
    total = 0
    for pid in pids:
        head, values = [line.split() for line in open(f"/proc/{pid}/net/snmp") if line.startswith("Tcp:")]
        total += int(values[head.index("RetransSegs")])
    return total

with ExitStack() as stack:
    base, _, traffic = shape.partition(":")
    if base in ("tarnby", "small"):
        s = tarnby.SMALL if base == "small" else replace(tarnby.FULL, guests=2, shard_pages=1_600_000 if kind == "others" else 400_000)
        bed = stack.enter_context(bench_tarnby.running_slice(s, argparse.Namespace(confirmed=False, set=[], drain="")))
        pool, mbit, spare = bed.pool, s.link_mbit, f"s{s.servers}"
        start = lambda: bed.observing("s0")
        bench_tarnby.verdicts.BEFORE_S = 2
    else:
        os.sched_setaffinity(0, machine.plan_cores().control)
        pool = stack.enter_context(bench_drain.filled_pool(argparse.Namespace(
            pages=1_000_000, servers=4, shards=int(base[4:] or 4), set=[], link="5gbit", burst="80kb", queue="4mb", leases=False)))
        mbit, spare = 5000, "s4"
        start = lambda: load.under_load(pool, {"hosts": 400, "rate": 188_000, "spin": True, "watch": "s0", "slice": "100ms", **bench_drain.TRAFFIC[traffic or "uniform"]})
    limit(pool, f"{mbit}mbit", "80kb")
    link = mbit * 1e6 / 8 / 4310
    if kind == "replace":
        pool.add_server()
    pids = pool.pids("s")
    observer = stack.enter_context(start())
    began = time.monotonic()
    state = {"moving": 0, "over": False}
    def drains():
        old, new = "s0", spare
        try:
            while True:
                state["moving"] = time.monotonic()
                pool.call(*(["replace", old, new] if kind == "replace" else ["drain", old]), "--wait")
                state["moving"] = 0
                if kind != "replace":
                    break
                pool.call("drain", old, "--cancel")
                old, new = new, old
        except Exception:
            pass
        state["over"] = True
    threading.Thread(target=drains, daemon=True).start()
    slots = []
    def parse(variant):
        return {k: int(v or 1) for k, _, v in (item.partition("=") for item in variant.split(","))}
    while time.monotonic() < began + float(seconds) and not state["over"]:
        order = random.sample(variants, len(variants))
        order.sort(key=lambda v: ("c" in parse(v), "reno" in parse(v)))
        for variant in order:
            given = parse(variant)
            linked = knobs[1], knobs[2]
            for index, name in list(enumerate(NAMES))[1:]:
                knobs[index] = int(given.get(name, 0) * (link / 100 if name in ("a", "out", "in") else 1))
            if linked != (knobs[1], knobs[2]):
                knobs[0] += 1
                time.sleep(0.15)
            if ("free" in given) != state.get("free", False):
                state["free"] = "free" in given
                limit(pool, *(("40gbit", "2mb") if state["free"] else (f"{mbit}mbit", "80kb")))
            time.sleep(0.04)
            moving, first, before = state["moving"], time.monotonic(), [*knobs[32:40], resent(pool)]
            time.sleep(0.4)
            done = (variant, first, time.monotonic(), [b - a for a, b in zip(before, [*knobs[32:40], resent(pool)])])
            time.sleep(0.04)
            if moving and moving == state["moving"]:
                slots.append(done)
    result = observer.stop()
    file = f"/tmp/pace/{shape}-{kind}.pickle"
    kept = pickle.load(open(file, "rb")) if os.path.exists(file) else defaultdict(list)
    slots += [("before", began - 0.1 - 0.4 * (i + 1), began - 0.1 - 0.4 * i, [0] * 9) for i in range(4)]
    for variant, first, last, counts in slots:
        kept[variant].append((last - first, counts, result.window("all" if kind == "others" else "watched", first, last).counts))
    pickle.dump(kept, open(file, "wb"))
    print(f"{shape} {kind} bad={load.totals.total()} ev={pool.status()['evictions']}: n k/s p50 p99mid p99all lost% q% back% cap wait retr/s")
    for variant in ["before", *variants]:
        if not (rows := kept[variant]):
            continue
        time_s = sum(row[0] for row in rows)
        stored, chunks, lost, rounds, backs, caps, queued, wait, retr = (sum(row[1][i] for row in rows) for i in range(9))
        whole = load.Window(sum((row[2] for row in rows), Counter()), 1)
        each = sorted(load.Window(row[2], 1).quantile_us(0.99) for row in rows)
        mid = each[len(each) // 4:len(each) - len(each) // 4]
        rounds = rounds or 1
        print(variant, len(rows), f"{stored / time_s / 1000:.1f}", *(f"{x:.0f}" for x in (
            whole.quantile_us(0.5), sum(mid) / len(mid), whole.quantile_us(0.99), 100 * lost / (chunks + lost or 1),
            100 * queued / rounds, 100 * backs / rounds, 100 * caps / rounds / link, wait / rounds, retr / time_s)), flush=True)
    import shutil; shutil.rmtree(pool.folder, ignore_errors=True)
    os._exit(0)
