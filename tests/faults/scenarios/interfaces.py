"""The promises, as programs in C and Python and users of the block device see them."""

import itertools
import sys
import time

from tests.faults.harness.client import Client
from tests.faults.harness.injuries import injured
from tests.faults.harness.network import address_of
from tests.faults.harness.pool import Shape
from tests.faults.harness.process import Process
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import require, wait_for
from tests.faults.interfaces.through_nbd import GATEWAYS, ThroughNbd, writes_in

HOT_PAGES = range(0, 4096, 512)
LEASE_SECONDS = 2


def prepare_interfaces(trial: Trial) -> list[Process]:
    """Makes the regions that `record_through` needs, and starts the block device's gateways."""
    for region in ("counters", "disk"):
        trial.pool.command("region", "create", region, "--size", "256KiB")
    plugin = trial.site.build / "nbdkit-pagepool-plugin.so"
    return [trial.pool.launch(name, name, "nbdkit", "-f", "-i", address_of(name), plugin, "region=disk",
                              "other_machines=true", f"writer={name}")
            for name in GATEWAYS]


def record_through(trial: Trial, machine: str, interface: str) -> Client:
    build, name = trial.site.build, f"{machine}-{interface}"
    history = trial.site.folder / f"{name}.history"
    process = trial.pool.launch(name, machine, "env", f"PYTHONPATH={build}/python",
                                f"LD_LIBRARY_PATH={build}", sys.executable, "-m", "tests.faults.interfaces",
                                interface, history, len(trial.clients) + 1, *HOT_PAGES)
    trial.clients.append(Client(machine, process, history, threads_race=interface == "python"))
    return trial.clients[-1]


def first_connections(gateways: list[str]) -> list[tuple[str, int, int]]:
    return sorted(itertools.product(gateways, range(ThroughNbd.threads), [0]))


def await_replacements(client: Client, paused: list[str]) -> None:
    """Until each thread has written through each of those gateways on a second connection."""
    def all_wrote() -> bool:
        wrote = {(write.gateway, write.thread) for write in writes_in(client.lines())
                 if write.ok and write.reconnections > 0}
        return all((gateway, thread) in wrote for gateway, thread, _ in first_connections(paused))

    wait_for("every connection that saw the lapse to be replaced", all_wrote, 0.2)


def require_errors_only_of_a_lapse(client: Client, paused: list[str], awake: int) -> None:
    """Each connection that was open while its gateway slept past its lease has exactly one write refused."""
    writes = writes_in(client.lines())
    failed = [write for write in writes if not write.ok]
    require(all(write.returned > awake for write in failed), f"I/O errors before the lapse: {failed[:3]}")
    connections = sorted(write[:3] for write in failed)
    require(connections == first_connections(paused), f"these connections gave I/O errors: {connections}")
    late = [write for write in writes if write.ok and write[:3] in connections and write.invoked > awake]
    require(not late, f"connections that saw the lapse took these: {late[:3]}")


def other_interfaces(trial: Trial) -> None:
    """Faults strike the primaries of hot pages during drains, answers are lost, and clients sleep past their
    lease."""
    pool = trial.start(Shape(servers=6, settings={"host_lease": f"{LEASE_SECONDS}s", "move_slice_pages": 16}))
    gateways = prepare_interfaces(trial)
    trial.load("h1", hot=HOT_PAGES)
    programs = [record_through(trial, "h2", "c"), record_through(trial, "h3", "python")]
    block_user = record_through(trial, "h4", "nbd")
    trial.allowed.add("lease_expired")
    trial.settle()

    for page, injury in zip(HOT_PAGES, ["kill", "pause", "mute", "restart"]):
        victim = pool.locate(page)["primary"]
        drained = next(name for name in pool.servers if name != victim and pool.server(name)["primaries"])
        pool.command("drain", drained, "--rate", "4MB/s")
        with injured(trial, injury, victim, pool[victim], drained):
            time.sleep(1.5)
        pool.await_drain(drained)
        pool.command("drain", drained, "--cancel")
        trial.settle()

    for _ in range(4):
        trial.network.drop(pool.servers, [client.machine for client in programs])
        time.sleep(0.3)
        trial.network.heal()
        trial.await_service(programs)

    marks = [client.mark() for client in programs]
    sleepers = [gateways[0], *(client.process for client in programs)]
    for process in sleepers:
        process.pause()
    time.sleep(LEASE_SECONDS + 1)
    awake = time.monotonic_ns()
    for process in sleepers:
        process.resume()
    await_replacements(block_user, GATEWAYS[:1])
    trial.finish()
    require_errors_only_of_a_lapse(block_user, GATEWAYS[:1], awake)
    for client, mark in zip(programs, marks):
        require(any(call.status == "lease_expired" for call in client.returns(mark)),
                f"{client.process.name} was never refused")
