"""Servers that run but do not serve, and faults that must not be taken for that."""

import time
from contextlib import AbstractContextManager

from tests.faults.harness.gray_failures import (closed_to_clients, losing_packets, losing_packets_to_clients,
                                                stuttering)
from tests.faults.harness.pool import Json, Pool, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.faults.scenarios.agents import start_agent

HEALTH_ROUND = 1.0
# It takes four or five to be found sick.
WATCHED_FOR = 7 * HEALTH_ROUND


def await_sickness(pool: Pool, server: str, reason: str) -> Json:
    def sickness() -> Json | None:
        found = pool.server(server).get("sickness")
        return found if found and found["reason"] == reason else None

    found = wait_for(f"{server} to be sick for {reason}", sickness)
    require(pool.last_status["sick_servers"] == [server], "the wrong servers are sick")
    require(pool.attempt("status", "--check") is None, "the check passed with a sick server")
    return found


def await_trust(pool: Pool, server: str) -> None:
    wait_for(f"{server} to be trusted", lambda: pool.state_of(server) == "up")


def require_all_trusted(pool: Pool) -> None:
    end = time.monotonic() + WATCHED_FOR
    while time.monotonic() < end:
        status = pool.status()
        require(not status["sick_servers"], f"{status['sick_servers']} were found sick")
        require(status["evictions"] == 0, "a server was evicted")
        time.sleep(HEALTH_ROUND / 2)


def sicken(trial: Trial, server: str, failure: AbstractContextManager[None], reason: str) -> Json:
    """The pool must serve every page and keep two copies while the failure lasts."""
    pool = trial.pool
    with failure:
        sickness = await_sickness(pool, server, reason)
        wait_for(f"{server} to be emptied", lambda: not pool.server(server)["copies"])
        trial.await_service(trial.running_clients())
        trial.sweep()
        require(pool.status()["pages_short_of_copies"] == 0, "some pages have one copy")
    return sickness


def new_server_closed_to_clients(trial: Trial) -> None:
    pool = trial.start()
    trial.usual_load()
    with closed_to_clients("s5"):
        server = pool.add_server()

        def is_sick() -> bool:
            pool.command("rebalance", "--now")
            listed = pool.server(server)
            require(listed["state"] != "up" and not listed.get("copies"), "it was trusted")
            return bool(listed["state"] == "sick")

        wait_for("the new server to be sick", is_sick)
        await_sickness(pool, server, "cut_from_hosts")
        trial.sweep()
    await_trust(pool, server)
    pool.command("rebalance", "--now", "--wait")
    require(pool.server(server)["copies"] > 0, "it got no pages once it was well")
    trial.finish()


def full_server_closed_to_clients(trial: Trial) -> None:
    """It falls sick again once it has pages again, and must then wait twice as long."""
    pool = trial.start()
    trial.usual_load()
    first = sicken(trial, "s0", closed_to_clients("s0"), "cut_from_hosts")
    await_trust(pool, "s0")
    pool.command("rebalance", "--now", "--wait")
    require(pool.server("s0")["primaries"] > 0, "it got no pages once it was well")
    second = sicken(trial, "s0", closed_to_clients("s0"), "cut_from_hosts")
    require(second["probation_left_s"] == 2 * first["probation_left_s"], "its probation did not double")
    trial.finish()


def server_closed_to_the_only_client(trial: Trial) -> None:
    """Its three processes are one reporter. They get their pages back, but evict nobody."""
    pool = trial.start()
    clients = [trial.load("h1") for _ in range(3)]
    copies = pool.server("s0")["copies"] - pool.server("s0")["primaries"]
    with closed_to_clients("s0"):
        await_sickness(pool, "s0", "cut_from_only_host")
        wait_for("its primaries to leave", lambda: not pool.server("s0")["primaries"])
        trial.await_service(clients)
        kept = pool.server("s0")["copies"] >= copies and pool.status()["evictions"] == 0
        require(kept, "one machine's word took a server's backups away")
    trial.finish()


def server_stutters(trial: Trial) -> None:
    pool = trial.start()
    trial.usual_load()
    sicken(trial, "s0", stuttering(pool["s0"]), "stalls")
    trial.finish()


def server_is_throttled(trial: Trial) -> None:
    """Its pauses are too short to be stalls. The load is light, so that the others have their CPU time."""
    pool = trial.start()
    trial.load("h1", "--rate", 200)
    with stuttering(pool["s0"], runs=0.002, rests=0.018):
        wait_for("it to be named", lambda: bool(pool.server("s0")["throttled"]))
        wait_for("its primaries to leave", lambda: not pool.server("s0")["primaries"])
        pool.command("rebalance", "--now", "--wait")
        require(not pool.server("s0")["primaries"], "it took primaries back while it was throttled")
        trial.sweep()
    wait_for("it to be well", lambda: not pool.server("s0")["throttled"])
    trial.finish()


def server_loses_packets(trial: Trial) -> None:
    trial.start()
    trial.usual_load()
    sicken(trial, "s0", losing_packets(["s0"], 5), "stalls")
    trial.finish()


def server_loses_packets_to_agents(trial: Trial) -> None:
    """Its partners see nothing wrong, and the programs have no links to it."""
    trial.start()
    for machine in ("h1", "h2", "h3"):
        start_agent(trial, machine)
    trial.usual_load()
    sicken(trial, "s0", losing_packets_to_clients("s0", 10), "stalls")
    trial.finish()


def replacement_without_an_address(trial: Trial) -> None:
    """Without --listen it offers a loopback address, which on any other machine leads nowhere."""
    pool = trial.start()
    trial.usual_load()
    copies = pool.server("s0")["copies"]
    unreachable = pool.launch("loopback", "s5", pool.site.program, "server", "--name", "s5", "--shards", 2,
                              "--zone", "s5", "--memory", "512MiB")
    wait_for("it to join", lambda: pool.state_of("s5") != "absent", 0)
    require(pool.attempt("replace", "s0", "s5", "--wait") is None, "the replacement was called done")
    await_sickness(pool, "s5", "cut_from_servers")
    require(pool.server("s0")["copies"] == copies, "the old server's copies went elsewhere")
    require(pool.status()["evictions"] == 0, "a server was evicted")

    unreachable.kill()
    pool.await_eviction("s5")
    await_trust(pool, pool.add_server())
    pool.command("replace", "s0", "s5", "--wait")
    require(pool.server("s5")["copies"] == copies, "the replacement lacks some of the copies")
    trial.finish()


def one_client_has_a_bad_network(trial: Trial) -> None:
    """It has more processes than the other machines together."""
    pool = trial.start()
    for machine in ("h1", "h1", "h1", "h2", "h3"):
        trial.load(machine, "--rate", 1000)
    trial.network.cut(["h1"], ["s0"])
    with losing_packets(["h1"], 5):
        require_all_trusted(pool)
        await_trust(pool, pool.add_server())
    trial.network.heal()
    trial.finish()


def every_link_is_slow(trial: Trial) -> None:
    """First a drain and the accesses fill the servers' links, and then every machine loses packets."""
    pool = trial.start(Shape(pages=32768))
    trial.usual_load()
    trial.network.limit(pool.servers, megabits=40)
    pool.command("drain", "s0")
    require_all_trusted(pool)
    require(pool.state_of("s0") == "draining", "the drain was over too soon to fill a link")
    trial.network.limit(pool.servers)
    with losing_packets(pool.servers, 1):
        require_all_trusted(pool)
    trial.finish()
