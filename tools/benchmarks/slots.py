"""Trial only: changes the switches at random during drains. slots.py PAGES KIND:VARIANT/VARIANT... ..."""
import argparse, mmap, os, random, resource, shutil, subprocess, sys, threading, time
from collections import Counter, defaultdict
from contextlib import ExitStack
from dataclasses import replace
import bench_tarnby
from harness import agents, load, machine, processes, rack, tarnby

NAMES = "on a in p pause np bbr out x y z u v w".split()
pages, *plans = sys.argv[1:]
rack.enter_namespaces()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
os.environ["PAGEPOOL_KNOBS"] = f"/proc/1/fd/{(fd := os.memfd_create('knobs'))}"
os.ftruncate(fd, 4096)
knobs = memoryview(mmap.mmap(fd, 4096)).cast("q")
os.mkdir("/dev/shm/trace")
small = int(pages) < 100_000

def traced(name, events, call):
    os.environ.update(PAGEPOOL_TRACE=f"/dev/shm/trace/{name}", PAGEPOOL_EVENTS=str(events // (10 if small else 1)))
    try:
        return call()
    finally:
        del os.environ["PAGEPOOL_TRACE"]

def limit(pool, rate, burst):
    for name in pool.names("s"):
        words = ["root", "tbf", "rate", rate, "burst", burst, "limit", "4mb"]
        subprocess.run(["tc", "qdisc", "change", "dev", name, *words])
        subprocess.run([*rack.entering(pool.pid(name)), "tc", "qdisc", "change", "dev", "eth0", *words])

add_server, start_agents = rack.Rack.add_server, agents.start_agents
rack.Rack.add_server = lambda pool: traced(f"s{len(pool.names('s'))}", 30_000_000, lambda: add_server(pool))
agents.start_agents = lambda stack, pool, names, *rest: (
    traced("agent", 10_000_000, lambda: start_agents(stack, pool, names, *rest)) if names == ["observer"]
    else start_agents(stack, pool, names, *rest))

def turn(variant):
    variant = variant.replace("P", "x=32,y,z=3").replace("F", "a=65,in=82")
    given = {k: int(v or 1) for k, _, v in (item.partition("=") for item in variant.split(","))}
    for index, name in list(enumerate(NAMES))[1:]:
        knobs[index] = int(given.get(name, 0) * (link / 100 if name in ("a", "in") else 1))

with ExitStack() as stack:
    shape = replace(tarnby.SMALL if small else tarnby.FULL, guests=2, shard_pages=int(pages))
    link = shape.link_mbit * 1e6 / 8 / 4310
    turn(os.environ.get("FIRST", "asis"))
    bed = stack.enter_context(bench_tarnby.running_slice(shape, argparse.Namespace(confirmed=False, set=[], drain="")))
    pool, spare = bed.pool, f"s{shape.servers}"
    bench_tarnby.verdicts.BEFORE_S = 1
    rows, stolen = defaultdict(list), machine.stolen_seconds()
    for plan in plans:
        kind, variants = plan.split(":")[0], plan.split(":")[1].split("/")
        if kind == "R":
            pool.add_server()
        with ExitStack() as inner:
            observer = traced("guest", 2_000_000, lambda: inner.enter_context(bed.observing("s0" if kind == "R" else "s2")))
            slots = []
            def slot(variant, length, ends=None):
                first, before = time.monotonic(), knobs[32:43].tolist()
                ends.join(length) if ends else time.sleep(length)
                slots.append((variant, first, time.monotonic(), [b - a for a, b in zip(before, knobs[32:43])]))
            time.sleep(2 if kind == "R" else 0)
            knobs[0] = 1
            calm = plan.split(":")[2].split("/")
            def rest(mark):
                for variant in calm * 5:
                    turn(variant)
                    time.sleep(0.06)
                    slot(mark + variant, 0.3)
                    time.sleep(0.04)
            rest("<")
            turn(variants[0])
            drain = threading.Thread(target=pool.call, args=[*(["replace", "s0", spare] if kind == "R" else ["drain", "s2"]), "--wait"])
            drain.start()
            slot("first" if len(variants) > 1 else variants[0], 1)
            while drain.is_alive():
                for variant in random.sample(variants, len(variants)):
                    turn(variant)
                    time.sleep(0.03)
                    if drain.is_alive():
                        slot(variant, 0.3, drain)
                    time.sleep(0.03)
            turn(os.environ.get("FIRST", "asis"))
            if kind != "R":
                rest(">")
            knobs[0] = 0
            result = observer.stop()
        for variant, first, last, counts in sorted(slots, key=lambda s: [*("<" + v for v in calm), "first", *variants, *(">" + v for v in calm)].index(s[0])):
          if variant != "first":
            rows[kind, variant].append((first, last, counts, result.window("watched" if kind == "R" else "all", first, last).counts))
    evictions, stolen = pool.status()["evictions"], machine.stolen_seconds() - stolen
    lines = "".join(f"{kind}{variant} {int(r[0] * 1e9)} {int(r[1] * 1e9)} {'s0' + spare if kind == 'R' else 'all'}\n"
                    for (kind, variant), each in rows.items() for r in each)
    os.sched_setaffinity(0, machine.ALLOWED)
    if os.environ.get("KEEP"):
        subprocess.run(["cp", "-r", "--sparse=always", "/dev/shm/trace", os.environ["KEEP"]]); open(os.environ["KEEP"] + ".txt", "w").write(lines)
    bills = subprocess.run([processes.BUILD / "waits", "/dev/shm/trace"], input=lines, text=True, stdout=subprocess.PIPE).stdout.split("\n")
    print(f"bad={load.totals.total()} ev={evictions} stolen={stolen:.1f}")
    for ((kind, variant), each), bill in zip(rows.items(), bills + [""] * 99):
        stored, rounds, search, queued, back, cap, probes, made, freed, lost, used = (sum(r[2][i] for r in each) for i in range(11))
        span, rounds = sum(r[1] - r[0] for r in each), rounds or 1
        whole = load.Window(sum((r[3] for r in each), Counter()), 1)
        tails = sorted(load.Window(r[3], 1).quantile_us(0.99) for r in each if r[3])
        mid = tails[len(tails) // 4:len(tails) - len(tails) // 4] or [0]
        steered = f"s{100 * search / rounds:.0f}b{100 * back / rounds:.0f}c{100 * cap / rounds / link:.0f}" * (stored > 0 and "a=" not in variant and "pause" not in variant)
        print(f"{kind} {variant} {stored / span / 1000:.0f}k {whole.quantile_us(0.5):.0f}/{sum(mid) / len(mid):.0f}/{whole.quantile_us(0.99):.0f}",
              steered, bill, flush=True)
    shutil.rmtree(pool.folder, ignore_errors=True)
    os._exit(0)
