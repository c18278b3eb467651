"""Tarnby's full counts on separate machines. Each step runs on the machines that it concerns, by any means,
and adds to the records in their folders. `report` reads those folders once they are gathered."""

import argparse
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
from argparse import Namespace
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median
from typing import Any

from harness import crowd, load, machine, peers, phases, processes, program, timeline
from harness.machine import Cores
from harness.station import Station, await_multiple, behind, records_under

KINDS = ("agent", "server", "directory", "etcd")
WATCH_BLOCK_S = 5
SHARDS = 8
GUESTS = 64
STALL_S = 2
FLOOR_PORT = 9500
STREAM_PORT = 9600
METRICS_OFFSET = 1000  # From a server's first port.
PEAK_PAGES_EACH_SHARD = 1024  # One stripe of the bare TCP store. With fewer, some of its shards would idle.
BASELINE_S = 8
TOGETHER = 0.9  # A load is summed up over the seconds in which this share of its machines ran.

Record = dict[str, Any]


@dataclass
class Target:
    command: processes.Command
    cores: Cores = field(default_factory=lambda: Cores([], [], machine.ALLOWED))

    def load_command(self) -> processes.Command:
        return self.command

    def pids(self) -> list[int]:
        return []


def directory(here: Station, given: Namespace) -> None:
    """Start a directory and its etcd member."""
    for kind in ("etcd", "directory"):
        here.start(kind, given.name, "--name", given.name)


def memory_of(name: str) -> Path:
    return Path(f"/dev/shm/pagepool-bench-{name}")


def servers(here: Station, given: Namespace) -> None:
    """Start servers. They overcommit, so that a region can have Tarnby's size."""
    for port in range(given.port, given.port + given.count * SHARDS, SHARDS):
        name = f"{given.address}-{port}"
        memory_of(name).mkdir(exist_ok=True)
        here.start("server", name, "--name", name, "--zone", name, "--listen", f"{given.listen}:{port}",
                   "--advertise", given.address, "--shards", SHARDS, "--memory", given.memory, "--overcommit",
                   "--memory-dir", memory_of(name), "--http", f"127.0.0.1:{port + METRICS_OFFSET}")


def agents(here: Station, given: Namespace) -> None:
    """Start agents, each of which stands for a machine."""
    first = len(here.pids("agent"))
    for name in (f"m{number}" for number in range(first, first + given.count)):
        memory_of(name).mkdir(exist_ok=True)
        here.start("agent", name, "--threads", 1, "--cache", "1MiB", "--state-dir", memory_of(name))


def destroy(here: Station, kind: str, name: str) -> None:
    here.kill(kind, name)
    shutil.rmtree(memory_of(name), ignore_errors=True)


def stop(here: Station, _: Namespace) -> None:
    """Kill what was started with this folder."""
    for kind in (*KINDS, "watch"):
        for name in here.pids(kind):
            destroy(here, kind, name)


def cpu(here: Station, given: Namespace) -> None:
    """Record the cores that each kind of process takes."""
    used = processes.cores_used([list(here.pids(kind).values()) for kind in KINDS], given.seconds)
    here.record("cpu", label=given.label, cores=dict(zip(KINDS, used)))


def watch(here: Station, given: Namespace) -> None:
    """Sample this machine's time, and the counters of its server at --port, until the next `stop`."""
    name = str(os.getpid())
    (here.folder / f"watch.{name}.pid").write_text(name)
    port = given.port + METRICS_OFFSET if given.port else None
    while True:
        samples, end = [], time.time() + WATCH_BLOCK_S
        while time.time() < end:
            samples.append(timeline.sample(port))
            time.sleep(given.every)
        here.record("watch", samples=samples)


def sink(_: Station, given: Namespace) -> None:
    """Take the streams of other machines."""
    def discard(connection: socket.socket) -> None:
        buffer = bytearray(1 << 20)
        with connection:
            while connection.recv_into(buffer):
                pass

    with socket.create_server((given.listen, STREAM_PORT)) as listener, ThreadPoolExecutor(256) as threads:
        listener.settimeout(given.seconds)
        with suppress(TimeoutError):
            while True:
                threads.submit(discard, listener.accept()[0])


def stream(here: Station, given: Namespace) -> None:
    """Send as much as plain TCP takes to the sinks of --to, over a connection for each shard."""
    def send(host: str) -> int:
        block, sent = bytes(1 << 18), 0
        with socket.create_connection((host, STREAM_PORT)) as connection:
            while time.time() < start + given.seconds:
                sent += connection.send(block)
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)
        return sent

    hosts = given.to.split(",")
    start = await_multiple(given.every)
    with ThreadPoolExecutor(SHARDS) as threads:
        sent = sum(threads.map(send, (hosts[shard % len(hosts)] for shard in range(SHARDS))))
    here.record("stream", label=given.label, mb_s=sent / (time.time() - start) / 1e6)


def job(here: Station, given: Namespace) -> None:
    """At the clock's next multiple of --every seconds, start 64 processes behind each agent."""
    moment = await_multiple(given.every)
    command = [str(word) for word in (processes.BUILD / "start-ranks", here.config, given.region, GUESTS)]
    started = [subprocess.Popen(command, stdout=subprocess.PIPE, env=behind(name))
               for name in here.pids("agent")]
    took_s = max(float(each.communicate()[0]) for each in started) / 1e3
    here.record("job", label=moment, processes=GUESTS * len(started), began=moment, ended=moment + took_s,
                failed=sum(each.returncode != 0 for each in started))


def record_load(here: Station, kind: str, label: str, results: list[load.Result]) -> None:
    ahead = time.time() - time.monotonic()
    seconds: defaultdict[int, Counter[float]] = defaultdict(Counter)
    for result in results:
        for second, piece in enumerate(result.report["slices"], round(result.start + ahead)):
            for wait_us, count in piece["all"]:
                seconds[second][int(float(f"{wait_us:.2g}"))] += count
    listed = [[second, list(waits.items())] for second, waits in seconds.items()]
    statuses = sum((Counter[str](result.report["statuses"]) for result in results), Counter[str]())
    here.record(kind, label=label, seconds=listed, statuses=statuses, **load.totals,
                late_p99_ms=max(result.report["late"]["p99_us"] for result in results) / 1e3)


def run_behind_agents(here: Station, given: Namespace, options: load.Options) -> list[load.Result]:
    """Each generator has --pages of its own."""
    names = list(here.pids("agent")) * given.generators
    shares = given.of * len(names)
    with ExitStack() as stack:
        loads = []
        for share, name in enumerate(names, given.index * len(names)):
            target = Target([peers.PROGRAM, "share", "--config", here.config, "--region", given.region,
                             "--from", share / shares, "--to", (share + 1) / shares, "--agent", name])
            own = {**crowd.CHECKED, "threads": 1, "pin": False, "seed": share, "pages": given.pages}
            loads.append(stack.enter_context(load.launched(target, {**own, **options})))
        results = [each.finish() for each in loads]
    return results


def fill(here: Station, given: Namespace) -> None:
    """At the clock's next multiple of --every seconds, write the pages that `guests` will use."""
    moment = await_multiple(given.every)
    run_behind_agents(here, given, {"fill": False, "fill_only": True, "hosts": 1})
    here.record("fill", label=moment, began=moment, ended=time.time(), **load.totals)


def guests(here: Station, given: Namespace) -> None:
    """Behind each agent, each generator makes --rate accesses a second. With 0 it is a closed loop."""
    options: load.Options = {
        "fill": False, "filled": True, "hosts": given.guests, "rate": given.rate or False,
        "distribution": "hotspot", "hot_accesses": crowd.HOT_ACCESSES, "hot_pages": 1 / given.pages,
        "duration": f"{given.seconds}s"}
    record_load(here, "load", given.label, run_behind_agents(here, given, options))


def peak(here: Station, given: Namespace) -> None:
    """Run a closed loop or --rate on the pool of --servers, or with --store floor on their bare TCP."""
    hosts = given.servers.split(",")
    pages = len(hosts) * SHARDS * PEAK_PAGES_EACH_SHARD
    commands: dict[str, processes.Command] = {
        "pool": ["share", "--config", here.config, "--region", given.region, "--pages", pages],
        "floor": ["floor", "--store-pages", pages,
                  *(f"--server={host}:{FLOOR_PORT + shard}" for host in hosts for shard in range(SHARDS))]}
    target = Target(["env", "PAGEPOOL_AGENT=none", peers.PROGRAM, *commands[given.store]])
    # The first pass fills the pages.
    for reads in (0, 0.8):
        pace = {"rate": given.rate} if given.rate and reads else {"depth": given.depth}
        options: load.Options = {"hosts": 1, "threads": 1, "pin": False, "reads": reads, **pace,
                                 "seed": given.index, "slice": "1s", "duration": f"{given.seconds}s"}
        with load.launched(target, options) as running:
            result = running.finish()
    record_load(here, "peak", f"{given.store} of {len(hosts)} at {given.rate or given.depth}", [result])


def floor(_: Station, given: Namespace) -> None:
    """Serve as the one at --index of the bare TCP store's --servers. Each shard has up to 12 backups."""
    hosts = given.servers.split(",")
    pages = len(hosts) * SHARDS * PEAK_PAGES_EACH_SHARD
    backups = (hosts[given.index + 1:] + hosts[:given.index])[:12]
    with ExitStack() as stack:
        for shard in range(SHARDS):
            named = (f"--server={host}:{FLOOR_PORT + shard}" for host in (given.listen, *backups))
            command = [peers.PROGRAM, "floor-server", "--store-pages", pages, *named]
            stack.enter_context(processes.running(command, machine.ALLOWED))
        time.sleep(given.seconds)


def await_drain(here: Station, name: str, bounds: Counter[str]) -> None:
    """Counts what `status` says bounds it."""
    while drain := next(each["drain"] for each in here.call("status")["servers"] if each["name"] == name):
        if drain["copies_left"] == 0:
            break
        bounds[f"{drain['limit']} at {drain['limit_server']}"] += 1
        time.sleep(0.25)


def fault(here: Station, given: Namespace) -> None:
    """Drain, replace, stall or kill this machine's first server. `leader` kills its leading directory."""
    before = here.call("status")
    name, pid = next(iter(here.pids("directory" if given.what == "leader" else "server").items()))
    if given.what == "leader":
        if name != before["leader"]:
            return
        time.sleep(STALL_S)  # So that its successor has asked by then.
    start = time.time()
    bounds: Counter[str] = Counter()
    if given.what in ("drain", "replace"):
        here.call(given.what, name, *given.options.split())
        await_drain(here, name, bounds)
    elif given.what == "stall":
        os.kill(pid, signal.SIGSTOP)
        time.sleep(STALL_S)
        os.kill(pid, signal.SIGCONT)
    elif given.what == "kill":
        destroy(here, "server", name)
        processes.wait_until(lambda: here.call("status")["evictions"] > before["evictions"], "the eviction")
    elif given.what == "leader":
        here.kill("directory", name)
        time.sleep(0.1)
        here.start("directory", name, "--name", name)
    else:
        sys.exit("--what is drain, replace, stall, kill or leader")
    processes.wait_until(here.is_well, "the pool to be well", given.seconds)
    here.record("fault", label=given.what, start=start, end=time.time(), bounds=bounds,
                evictions=here.call("status")["evictions"] - before["evictions"])


def waits_of(loads: list[Record], start: float, end: float) -> program.Figures:
    """Of the accesses that were due in those whole seconds."""
    counts: Counter[float] = Counter()
    for record in loads:
        for second, waits in record["seconds"]:
            if int(start) <= second <= end:
                counts.update(dict(waits))
    window = load.Window(counts, max(1, int(end) + 1 - int(start)))
    shares = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999, "max_ms": 1}
    return {"per_s": window.rate, **{key: window.quantile_us(share) / 1e3 for key, share in shares.items()}}


def report(here: Station, _: Namespace) -> None:
    """Sum up the records in all folders under this one. Fails if an answer was wrong or an access failed."""
    records = records_under([here.folder])
    loads = [record for record in records if record["kind"] == "load"]
    groups = defaultdict(list)
    timelines: dict[str, timeline.Timeline] = {}
    for record in records:
        if record["kind"] == "watch":
            name = record["machine"]
            timelines.setdefault(name, timeline.Timeline(name, [])).samples += record["samples"]
        else:
            groups[record["kind"], str(record["label"]), record.get("start")].append(record)
    for (kind, label, start), group in sorted(groups.items()):
        figures: program.Figures = {"machines": len(group)}
        figures |= {key: sum(each[key] for each in group)
                    for key in ("processes", "wrong", "failed", "evictions") if key in group[0]}
        if kind == "cpu":
            figures |= {name: sum(each["cores"][name] for each in group) for name in KINDS}
            figures["leader"] = max(each["cores"]["directory"] for each in group)
        elif kind == "stream":
            speeds = [each["mb_s"] for each in group]
            figures |= {"mb_s": sum(speeds), "least": min(speeds)}
        elif start is not None:
            figures["took_s"] = group[0]["end"] - start
            figures |= {f"{key}_before": value
                        for key, value in waits_of(loads, start - BASELINE_S, start - 2).items()}
            figures |= waits_of(loads, start, group[0]["end"])
        elif "seconds" in group[0]:
            running = Counter(second for each in group for second, _ in each["seconds"])
            together = max(running.values())
            common = [second for second, count in running.items() if count >= TOGETHER * together]
            figures |= {"together": together, **waits_of(group, min(common), max(common) - 1),
                        "late_p99_ms": median(each["late_p99_ms"] for each in group)}
        program.show(f"{kind} {label}", figures)
        if "began" in group[0]:
            ends = {each["machine"]: each["ended"] for each in group}
            phases.show(" clients", group[0]["began"], ends, timelines, dict.fromkeys(ends, 1))
            phases.show_servers(group[0]["began"], max(ends.values()), timelines)
        elif start is not None:
            program.show(" bound by", dict(Counter(group[0]["bounds"]).most_common(5)))
            phases.show_copies(start, group[0]["end"], timelines)
        elif "seconds" in group[0]:
            phases.show_servers(min(common), max(common), timelines)
    if any(record.get("wrong") or record.get("failed") for record in records):
        sys.exit("wrong and failed must be 0")


SHARES = {"region": str, "index": int, "of": int, "pages": 20_000, "generators": 1}
# Each step's options. A type stands for one that is required, and a value for its default.
STEPS: dict[Callable[[Station, Namespace], None], dict[str, Any]] = {
    directory: {"name": str},
    servers: {"address": str, "listen": "0.0.0.0", "port": 7000, "count": 1, "memory": "4GiB"},
    agents: {"count": 1},
    cpu: {"label": str, "seconds": 5},
    watch: {"port": 0, "every": 0.5},
    sink: {"listen": "0.0.0.0", "seconds": 30},
    stream: {"to": str, "label": str, "every": 5, "seconds": 3},
    job: {"region": str, "every": 10},
    fill: {**SHARES, "every": 10},
    guests: {**SHARES, "rate": 250.0, "seconds": 120, "guests": GUESTS, "label": "guests"},
    fault: {"what": str, "options": "", "seconds": 120},
    floor: {"servers": str, "index": int, "listen": "0.0.0.0", "seconds": 30},
    peak: {"servers": str, "index": int, "store": "pool", "region": "peak", "depth": 256, "rate": 0.0,
           "seconds": 8},
    stop: {},
    report: {},
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, help="the pool.toml from `pagepool init`")
    parser.add_argument("--folder", type=Path, required=True, help="for this machine's logs and records")
    steps = parser.add_subparsers(required=True)
    for step, options in STEPS.items():
        own = steps.add_parser(step.__name__, help=step.__doc__)
        own.set_defaults(step=step)
        for name, default in options.items():
            if isinstance(default, type):
                own.add_argument(f"--{name}", type=default, required=True)
            else:
                own.add_argument(f"--{name}", type=type(default), default=default, help="[%(default)s]")
    given = parser.parse_args()
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    given.folder.mkdir(parents=True, exist_ok=True)
    try:
        given.step(Station(given.config, given.folder), given)
    except processes.Failure as failure:
        sys.exit(str(failure))


if __name__ == "__main__":
    main()
