"""Programs that share their machine's agent, while it or one of them is hurt."""

import os
import random
import re
import time
from contextlib import suppress

from tests.faults.harness.client import Client
from tests.faults.harness.pool import REGION
from tests.faults.harness.process import Process
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.faults.scenarios.clients import PAST_THE_LEASE_SECONDS, require_shut_out, versions


def start_agent(trial: Trial, machine: str, threads: int = 1, options: tuple[object, ...] = ()) -> Process:
    agent = trial.pool.launch(f"agent-{machine}", machine, trial.site.program, "agent", "--threads", threads,
                              *options)
    wait_for("the agent to join", lambda: "joined" in agent.log_path.read_text())
    return agent


def guest(trial: Trial, machine: str, *options: object, stopping_clock: bool = False) -> Client:
    client = trial.load(machine, "--hosts", 1, *options, stopping_clock=stopping_clock)
    guests = [each["name"] for each in trial.pool.command("hosts")["hosts"] if "agent" in each]
    require(name_of(trial, client) in guests, "a program did not go through its machine's agent")
    return client


def name_of(trial: Trial, client: Client) -> str:
    return f"h{trial.clients.index(client) + 1}.0"


def statuses(client: Client, since: int = 0) -> set[str]:
    return {answer.status for answer in client.returns(since)} - {"ok", "conflict"}


def guest_paused_and_guest_fenced(trial: Trial) -> None:
    """The paused one's clock stops, so it cannot know. Their neighbour notices nothing."""
    pool = trial.start()
    start_agent(trial, "h1")
    sleeper, outcast = guest(trial, "h1", stopping_clock=True), guest(trial, "h1")
    neighbour = guest(trial, "h1", "--reads", 1, "--timeout-ms", 20_000)
    sleeper.process.pause()
    time.sleep(0.5)
    # The agent's kernel keeps the writes that it cannot send, and delivers them after the fence.
    trial.network.isolate("h1")
    time.sleep(0.1)
    pool.command("fence", name_of(trial, outcast))
    trial.allowed.add("fenced")
    before = versions(trial.sweep())
    trial.network.heal()
    time.sleep(PAST_THE_LEASE_SECONDS - 1)
    require(versions(trial.sweep()) == before, "a write of a guest landed after its fence")

    def wake() -> None:
        since = time.monotonic_ns()
        sleeper.process.resume()
        time.sleep(1)
        require(not any(answer.answered and answer.invoked > since for answer in sleeper.returns()),
                "a guest was served after its lease")

    require_shut_out(trial, sleeper, wake, "lease_expired")
    require("fenced" in statuses(outcast), "a fenced guest was not told")
    require(not statuses(neighbour), f"the neighbour got {statuses(neighbour)}")
    trial.stop([outcast])
    trial.finish()


def agent_killed_and_stopped(trial: Trial) -> None:
    """Writes are unanswered each time. Only an absence that outlasts the lease makes programs renew."""
    pool = trial.start()
    agent = start_agent(trial, "h1", threads=2)
    clients = [guest(trial, "h1", "--renew", "--timeout-ms", timeout) for timeout in (100, 3000)]
    trial.load("h2")
    for gently in (False, True, False):
        trial.network.drop(pool.servers, ["h1"])
        time.sleep(0.05)
        if gently:
            require(agent.finish() == 0, "the agent did not stop cleanly")
        agent.kill()
        trial.network.heal()
        agent.start()
        trial.await_service(clients)
    agent.pause()
    pool.command("drain", pool.fullest(), "--wait")
    agent.resume()
    trial.await_service(clients)
    require(not any("lease_expired" in statuses(client) for client in clients),
            "a short absence cost a lease")

    trial.allowed.add("lease_expired")
    agent.pause()
    wait_for("the leases to lapse", lambda: all("lease_expired" in statuses(client) for client in clients))
    agent.resume()
    trial.finish()


def scribble(process: Process) -> int:
    """Does to the rings what a stray pointer in the program would: to their positions, or anywhere."""
    rings = re.findall(r"(?m)^(\w+)-(\w+) .*pagepool-rings", (process.proc / "maps").read_text())
    count = 0
    # A ring goes when its link does.
    with suppress(OSError), (process.proc / "mem").open("r+b", buffering=0) as memory:
        for first, end in rings:
            start, size = int(first, 16), int(end, 16) - int(first, 16)
            offset = random.choice((0, size // 2 - 2048, random.randrange(size - 4096)))
            os.pwrite(memory.fileno(), random.randbytes(4096), start + offset)
            count += 1
    return count


def guests_scribble_flood_and_die(trial: Trial) -> None:
    """Every call of their neighbour is answered, and the agent keeps nothing of them."""
    pool = trial.start()
    agent = start_agent(trial, "h1")
    neighbour = guest(trial, "h1", "--timeout-ms", 2000)
    descriptors = agent.descriptors()
    scribbler = guest(trial, "h1", "--reads", 1, "--renew")
    trial.allowed.add("lease_expired")
    flooder = pool.launch("flooder", "h1", trial.site.program, "bench", "--region", REGION, "--reads", 1,
                          "--hosts", 4, "--depth", 1024, "--duration", 0)
    scribbles = 0
    for _ in range(4):
        victim = trial.record("h1", "--hosts", 1, "--reads", 0.2, "--depth", 256)
        wait_for("a guest to work", lambda: any(answer.answered for answer in victim.returns()))
        for _ in range(20):
            scribbles += scribble(scribbler.process)
            time.sleep(0.02)
        victim.process.kill()
    require(scribbles > 0, "no ring was found to scribble on")
    # It no longer reads its answers.
    flooder.pause()
    trial.await_service([neighbour, scribbler])
    flooder.kill()
    trial.stop([scribbler])
    require(not statuses(neighbour), f"the neighbour got {statuses(neighbour)}")
    wait_for("the agent to let go of them", lambda: agent.descriptors() <= descriptors)
    trial.finish()
