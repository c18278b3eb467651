"""One scenario's pool and clients, and the verdict on what they recorded."""

import subprocess
import time
from collections import Counter
from collections.abc import Sequence

from tests.faults.harness.client import Client, Return
from tests.faults.harness.network import Network
from tests.faults.harness.pool import REGION, Pool, Shape, Site
from tests.faults.harness.waiting import log, require, wait_for
from tests.support.reports import reports_in

# What the scheduler may add to a call's deadline, beyond the stalls that the recorder sees.
MOST_LATE_MS = 100


class Trial:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.network = Network()
        self.clients: list[Client] = []
        self.allowed = {"ok", "conflict", "retry", "unavailable", "in_doubt", "overtaken"}

    def start(self, shape: Shape = Shape()) -> Pool:
        self.pool = Pool(self.site, shape, self.network)
        self.pool.start()
        if shape.written:
            self.sweep(reads=0)
        return self.pool

    def record(self, machine: str, *options: object, stopping_clock: bool = False) -> Client:
        name = f"{machine}-{len(self.clients) + 1}"
        history = self.site.folder / f"{name}.history"
        process = self.pool.launch(name, machine, self.site.build / "record-history", "--region", REGION,
                                   "--history",
                                   history, "--writer", len(self.clients) + 1, *options,
                                   stopping_clock=stopping_clock)
        self.clients.append(Client(machine, process, history))
        return self.clients[-1]

    def load(self, machine: str, *options: object, hot: Sequence[int] = (),
             stopping_clock: bool = False) -> Client:
        """Starts a client that sends half of its calls to a few pages that all clients share."""
        pages = self.pool.shape.pages
        hot_pages = ",".join(str(page) for page in hot or range(0, pages, pages // 32))
        client = self.record(machine, "--hot-pages", hot_pages, *options, stopping_clock=stopping_clock)
        self.await_service([client])
        return client

    def usual_load(self, *options: object) -> list[Client]:
        return [self.load(machine, *options) for machine in ("h1", "h2", "h3")]

    def sweep(self, reads: int = 1, timeout_ms: int = 20_000, all_ok: bool = True) -> dict[int, Return]:
        """Reads or writes every page once, from a new client."""
        client = self.record("h0", "--once", "--hosts", 1, "--rate", 50_000, "--depth", 256, "--reads", reads,
                             "--timeout-ms", timeout_ms)
        require(client.process.finish(terminate=False) == 0, f"{client.process.name} failed")
        answers = {answer.page: answer for answer in client.returns()}
        statuses = Counter(answer.status for answer in answers.values())
        require(not all_ok or statuses == {"ok": self.pool.shape.pages}, f"a sweep got {dict(statuses)}")
        return answers

    def running_clients(self) -> list[Client]:
        return [client for client in self.clients if client.process.meant_to_run]

    def await_service(self, clients: list[Client]) -> None:
        """Until each of `clients` has had every call answered for a while."""
        def served() -> bool:
            self.pool.require_no_crash()
            marks = [client.mark() for client in clients]
            time.sleep(0.25)
            spans = [client.returns(mark, client.mark()) for client, mark in zip(clients, marks)]
            seen = [Counter(call.status for call in span) for span in spans]
            log(f"clients see {dict(sum(seen, Counter()))}")
            return all(statuses and statuses.keys() <= {"ok", "conflict"} for statuses in seen)

        wait_for("every client to be served", served, 0)

    def settle(self) -> None:
        """Clients come first, because they notice a fault before the directory does."""
        self.await_service(self.running_clients())
        self.pool.await_health()

    def stop(self, clients: list[Client]) -> None:
        for client in clients:
            require(client.process.finish() == 0, f"{client.process.name} failed")

    def finish(self) -> None:
        """The pool must heal, serve the clients that it has, and give every page to a new one."""
        self.settle()
        self.stop(self.running_clients())
        self.sweep()

    def judge(self) -> str:
        for process in self.pool.processes.values():
            process.kill()
        reports = reports_in(self.site.folder.glob("*.log"))
        require(not reports, "; ".join(reports))
        self.pool.require_no_crash()
        histories = [client.history for client in self.clients if client.mark() > 0]
        verdict = subprocess.run([self.site.build / "check-history", *histories], stdout=subprocess.PIPE,
                                 text=True)
        log(verdict.stdout)
        require(verdict.returncode == 0, "not linearizable: " + verdict.stdout.partition("\n")[0])

        statuses = Counter(client.status_of(answer) for client in self.clients for answer in client.returns())
        latest = max(client.latest_ms() for client in self.clients)
        log(f"statuses {dict(statuses)}; the latest return was {latest:.0f} ms past its deadline")
        require(statuses.keys() <= self.allowed, f"statuses {statuses.keys() - self.allowed} had no cause")
        require(latest <= MOST_LATE_MS, f"a call returned {latest:.0f} ms past its deadline")
        return verdict.stdout.strip()
