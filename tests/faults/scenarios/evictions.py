"""Cuts, stalls and loads that must cost no healthy server its place."""

import subprocess
import time

from tests.faults.harness.gray_failures import losing_packets
from tests.faults.harness.client import Client
from tests.faults.harness.pool import DIRECTORIES, Pool, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import log, require, wait_for
from tests.faults.scenarios.agents import start_agent
from tests.faults.scenarios.sickness import require_all_trusted

PAGES_OF_A_SERVER = 1024


def start_behind_ports(trial: Trial, servers: int, clients: list[str], pages: int = 8192) -> Pool:
    trial.network.fill_queues([*clients, *(f"s{index}" for index in range(servers))])
    pool = trial.start(Shape(servers=servers, shards=1, pages=pages))
    trial.network.limit_ports(pool.servers, megabits=100)
    return pool


def require_served_within(clients: list[Client], marks: list[int], healed: int, seconds: float) -> None:
    """No call that began later than that after the fault has failed."""
    failed = [call.invoked for client, mark in zip(clients, marks) for call in client.returns(mark)
              if not call.answered]
    last = (max(failed, default=healed) - healed) / 1e9
    log(f"the last call to fail began {last:.2f} s after the fault")
    require(last <= seconds, f"calls failed until {last:.1f} s after the fault")


def directories_cut_off(trial: Trial, servers: int, beside: int, seconds: float) -> None:
    """With a few servers of a pool that has no more free room than its reserve."""
    pages = (servers - 1) * PAGES_OF_A_SERVER // 2
    pool = trial.start(Shape(servers=servers, shards=1, memory=("4MiB",) * servers, pages=pages))
    clients = trial.usual_load("--rate", 500)
    marks = [client.mark() for client in clients]
    trial.network.isolate(*DIRECTORIES, *pool.servers[:beside])
    time.sleep(seconds)
    trial.network.heal()
    healed = time.monotonic_ns()
    require_all_trusted(pool)
    require_served_within(clients, marks, healed, 2)
    trial.finish()


def two_servers_stall(trial: Trial) -> None:
    pool = start_behind_ports(trial, 4, ["h1", "h2", "h3"], pages=32768)
    clients = trial.usual_load("--rate", 500)
    marks = [client.mark() for client in clients]
    pair = next(iter(pool.pages_by_pair()))
    for name in pair:
        pool[name].pause()
    time.sleep(0.7)
    for name in pair:
        pool[name].resume()
    resumed = time.monotonic_ns()
    require_all_trusted(pool)
    require_served_within(clients, marks, resumed, 1)
    trial.network.limit_ports(pool.servers)
    trial.finish()


def endure(trial: Trial, machines: list[str], *options: object) -> None:
    """The load lasts for twice as long as it takes to find a server sick."""
    crowd = [trial.record(machine, "--rate", 50_000, *options) for machine in machines]
    wait_for("the load to start", lambda: all(any(client.returns()) for client in crowd))
    for _ in range(2):
        require_all_trusted(trial.pool)
    trial.network.limit_ports(trial.pool.servers)
    trial.stop(crowd)
    trial.finish()


def writes_flood_every_port(trial: Trial) -> None:
    machines = [f"h{index}" for index in range(1, 7)]
    start_behind_ports(trial, 8, machines)
    endure(trial, machines, "--hosts", 8, "--depth", 8 * 1024, "--reads", 0, "--timeout-ms", 60_000)


def writes_flood_one_pair(trial: Trial) -> None:
    machines = [f"h{index}" for index in range(1, 7)]
    start_behind_ports(trial, 8, machines, pages=32768)
    hot = ",".join(map(str, range(131)))
    endure(trial, machines, "--hosts", 32, "--depth", 32 * 8, "--reads", 0, "--hot-pages", hot,
           "--hot-share", 0.9, "--timeout-ms", 60_000)


def guests_read_one_server(trial: Trial, pages: int) -> None:
    """Agents share the reads of one page. Those of many overload the server's port."""
    machines = [f"h{index}" for index in range(1, 13)]
    pairs = start_behind_ports(trial, 8, machines).pages_by_pair()
    hot = [page for (primary, _), held in pairs.items() if primary == "s0" for page in held][:pages]
    for machine in machines:
        start_agent(trial, machine)
    trial.network.limit_ports(trial.pool.servers, megabits=20)
    endure(trial, machines, "--hosts", 64, "--depth", 64, "--reads", 1, "--hot-share", 1,
           "--hot-pages", ",".join(map(str, hot)))


def crash_beside_a_lossy_server(trial: Trial) -> None:
    """The lossy one has the only whole copy of some pages for a long time, and so cannot be evicted."""
    pool = start_behind_ports(trial, 8, ["h1", "h2", "h3"], pages=32768)
    trial.usual_load("--rate", 500)
    killed, lossy = next(iter(pool.pages_by_pair()))
    with losing_packets([lossy], 15):
        pool[killed].kill()
        wait_for(f"{lossy} to be named", lambda: lossy in pool.status()["sick_servers"])
        time.sleep(10)
        require(set(pool.status()["sick_servers"]) <= {lossy}, "a healthy server was found sick")
        require(evicted(pool) <= {killed, lossy}, f"{sorted(evicted(pool))} were evicted")
    trial.network.limit_ports(pool.servers)
    trial.finish()


def evicted(pool: Pool) -> set[str]:
    lines = (line for name in DIRECTORIES for line in pool[name].log_path.read_text().splitlines())
    return {line.split("evicting ")[1].split(":")[0] for line in lines if "evicting " in line}


def servers_start_together(trial: Trial) -> None:
    """Each tries out its link at once, by filling it."""
    servers = [f"s{index}" for index in range(17)]
    trial.network.fill_queues(servers)
    trial.network.limit_ports(servers, megabits=50)
    pool = trial.start(Shape(servers=len(servers), shards=1, pages=1024))
    trial.usual_load("--rate", 200)
    require_all_trusted(pool)
    trial.finish()


def region_created_during_a_cut(trial: Trial) -> None:
    """There is room for it, so the answer must be one that says to try again."""
    pool = trial.start(Shape(servers=4))
    trial.network.drop(pool.servers, pool.servers)
    time.sleep(0.3)
    create = [str(pool.site.program), "region", "create", "more", "--size", "4MiB", "--json"]
    refusal = subprocess.run(create, capture_output=True, text=True)
    trial.network.heal()
    said = refusal.stdout + refusal.stderr
    require("unavailable" in said and "no_space" not in said, f"it was told {said.strip()}")
    wait_for("the region", lambda: pool.attempt(*create[1:-1]))
    require_all_trusted(pool)
    trial.finish()
