"""Clients that come back with old mappings, and with writes still in their socket buffers."""

import time
from collections.abc import Callable

from tests.faults.harness.client import Client, Return
from tests.faults.harness.pool import DIRECTORIES, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for

PAST_THE_LEASE_SECONDS = 6


def versions(answers: dict[int, Return]) -> dict[int, int]:
    return {page: answer.version for page, answer in answers.items()}


def require_shut_out(trial: Trial, client: Client, let_back: Callable[[], None], refusal: str) -> None:
    """No write of `client` lands once it is let back, and no new call of it is answered."""
    trial.allowed.add(refusal)
    before = versions(trial.sweep())
    since, mark = time.monotonic_ns(), client.mark()
    let_back()
    wait_for(refusal, lambda: any(answer.status == refusal for answer in client.returns(mark)))
    # TCP backs off, so what it held back may come seconds after the cut has healed.
    time.sleep(7)
    require(not any(answer.answered for answer in client.returns(mark) if answer.invoked > since),
            "it was served")
    require(versions(trial.sweep()) == before, "a write of the client landed after it was shut out")
    trial.stop([client])


def outlast_lease(trial: Trial, pause: bool, stopping_clock: bool = False) -> None:
    """Pages move meanwhile. A second client that suffers the same, but renews, must be served again."""
    pool = trial.start()
    sleeper = trial.load("h1", stopping_clock=stopping_clock)
    renewer = trial.load("h2", "--reads", 1, "--renew", stopping_clock=stopping_clock)
    writer = trial.load("h3")
    paused = [sleeper.process, renewer.process] if pause else []
    trial.network.drop(["h1", "h2"], trial.network.others("h1", "h2"))
    time.sleep(0.05)
    for process in paused:
        process.pause()
    pool.command("drain", pool.fullest(), "--wait")
    time.sleep(PAST_THE_LEASE_SECONDS)
    trial.stop([writer])

    def let_back() -> None:
        trial.network.heal()
        for process in paused:
            process.resume()

    require_shut_out(trial, sleeper, let_back, "lease_expired")
    trial.await_service([renewer])
    require(any(answer.status == "lease_expired" for answer in renewer.returns()),
            "a lease came back unasked")
    trial.finish()


def client_cut_past_its_lease(trial: Trial) -> None:
    outlast_lease(trial, pause=False)


def client_paused_past_its_lease(trial: Trial) -> None:
    outlast_lease(trial, pause=True)


def client_paused_with_its_clock(trial: Trial) -> None:
    outlast_lease(trial, pause=True, stopping_clock=True)


def client_cut_from_most_servers(trial: Trial) -> None:
    """One server keeps its lease alive, so the lapsed links come back without a word to the program."""
    pool = trial.start()
    trial.usual_load()
    trial.network.cut(["h1"], trial.network.others("h1", pool.servers[0]))
    time.sleep(PAST_THE_LEASE_SECONDS)
    trial.network.heal()
    trial.finish()


def client_cut_from_the_directories(trial: Trial) -> None:
    """A client that servers still hear is not retired. One that nobody hears is, and a fence still works."""
    retirement = 2
    pool = trial.start(Shape(settings={"host_lease": f"{retirement}s", "host_retirement": f"{retirement}s"}))
    worker, absent = (trial.load(machine, "--hosts", 1) for machine in ("h1", "h2"))
    worker_name = f"h{len(trial.clients) - 1}.0"
    trial.network.cut(["h1"], list(DIRECTORIES))
    absent.process.pause()

    def listed() -> list[str]:
        return [client["name"] for client in pool.command("hosts")["hosts"]]

    wait_for("the absent client's retirement", lambda: len(listed()) < 2)
    time.sleep(2 * retirement)
    require(listed() == [worker_name], "a working client was retired")
    trial.await_service([worker])
    pool.command("fence", worker_name)
    trial.allowed |= {"fenced", "lease_expired"}
    absent.process.resume()
    wait_for("the fence", lambda: any(answer.status == "fenced" for answer in worker.returns()))
    trial.stop([worker, absent])
    trial.network.heal()
    trial.finish()


def client_fenced(trial: Trial) -> None:
    """The cut is shorter than its lease, so only the fence stops its writes."""
    pool = trial.start()
    client = trial.load("h1", "--hosts", 1)
    trial.network.isolate("h1")
    time.sleep(0.1)
    pool.command("fence", f"h{len(trial.clients)}.0")
    require_shut_out(trial, client, trial.network.heal, "fenced")
    trial.finish()


def answers_lost_across_a_move(trial: Trial) -> None:
    """Writes land unanswered, others overwrite them, the pages move or fail over, and they are resent."""
    pool = trial.start()
    patient = trial.load("h4", "--timeout-ms", 4000, "--reads", 0, "--hot-share", 0.1, "--depth", 2048)
    trial.usual_load()
    for crash in (False, True):
        source = pool.fullest()
        pages = {page for (primary, _), run in pool.pages_by_pair().items() if primary == source
                 for page in run}
        trial.network.drop([source], [patient.machine])
        since = time.monotonic_ns()
        time.sleep(0.5)
        began = time.monotonic_ns()
        if crash:
            pool[source].kill()
            pool[source].start()
        else:
            pool.command("drain", source, "--wait")
        time.sleep(2)
        healed = time.monotonic_ns()
        trial.network.heal()
        trial.settle()
        # No answer of the source gets through before `healed`, so these came from the pages' new servers.
        require(any(answer.answered and answer.page in pages and since < answer.invoked < since + 2e8 and
                    began < answer.returned < healed for answer in patient.returns()), "no write was resent")
    trial.finish()
