"""Clients that stay away until they are retired, and then come back or are fenced."""

import time

from tests.faults.harness.client import Client
from tests.faults.harness.pool import Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.faults.interfaces.through_nbd import GATEWAYS
from tests.faults.scenarios.interfaces import (HOT_PAGES, await_replacements, prepare_interfaces,
                                               record_through, require_errors_only_of_a_lapse)


def require_fenced(client: Client, since: int) -> None:
    def refused_or_served() -> bool:
        calls = (call for call in client.returns() if call.invoked > since)
        return any(call.status == "fenced" or call.answered for call in calls)

    wait_for("the fence", refused_or_served)
    time.sleep(0.5)
    require(not any(call.answered for call in client.returns() if call.invoked > since), "it was served")


def client_back_from_a_timeout(trial: Trial) -> None:
    """Programs in every interface sleep past their retirement, with writes that have landed unanswered.
    One is fenced meanwhile, and another after it has come back."""
    pool = trial.start(Shape(settings={"host_lease": "2s", "host_retirement": "2s"}))
    gateways = prepare_interfaces(trial)
    returner, zombie = (trial.load("h1", "--hosts", 1, "--renew", hot=HOT_PAGES) for _ in range(2))
    returner_name, zombie_name = (f"h{trial.clients.index(client) + 1}.0" for client in (returner, zombie))
    programs = [record_through(trial, "h2", "c"), record_through(trial, "h3", "python")]
    block_user = record_through(trial, "h4", "nbd")
    trial.allowed |= {"lease_expired", "fenced"}
    trial.settle()
    ids = {client["name"]: client["id"] for client in pool.command("hosts")["hosts"]}

    trial.network.drop(pool.servers, ["h1", "h2", "h3", GATEWAYS[0]])
    time.sleep(0.05)
    sleepers = [*gateways, *(client.process for client in (returner, zombie, *programs))]
    for process in sleepers:
        process.pause()
    trial.network.heal()
    wait_for("every client's retirement", lambda: not pool.command("hosts")["hosts"], 0.2)
    pool.command("fence", zombie_name)
    since = time.monotonic_ns()
    for process in sleepers:
        process.resume()
    require_fenced(zombie, since)
    trial.stop([zombie])
    trial.settle()
    back = {client["name"]: client["id"] for client in pool.command("hosts")["hosts"]}
    require(back[returner_name] == ids[returner_name], "a client came back with another id")
    for client in (returner, *programs):
        statuses = {call.status for call in client.returns()}
        require("lease_expired" in statuses and "fenced" not in statuses,
                f"{client.process.name} got {statuses}")

    pool.command("fence", "--id", str(ids[returner_name]))
    require_fenced(returner, time.monotonic_ns())
    trial.stop([returner])
    await_replacements(block_user, GATEWAYS)
    trial.finish()
    require_errors_only_of_a_lapse(block_user, GATEWAYS, since)
