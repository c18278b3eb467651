"""Flipped bits, a full server, and peers that stop reading."""

import struct
import time

from tests.faults.harness.pool import REGION, Pool, Shape
from tests.faults.harness.proxy import relay
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import log, require, wait_for

MEBIBYTE = 1 << 20


def flip_copies(pool: Pool, page: int, value: int, *roles: str) -> None:
    """All at once, before a server's own scan can mend the first."""
    start = struct.pack("<3Q8s", 0, value, page, b"recorded")
    servers = [pool[pool.locate(page)[role]] for role in roles]
    for server, frames in [(server, server.frames_starting_with(start)) for server in servers]:
        require(frames, f"page {page} is not in the memory of {server.name}")
        for frame in frames:
            server.flip_bit(frame + 1000)


def bits_flipped_in_memory(trial: Trial) -> None:
    def flip(page: int, *roles: str) -> None:
        flip_copies(pool, page, written[page].value, *roles)

    def move(page: int) -> None:
        pool.command("move", REGION, str(page), "--to", pool.spare_server(page))

    def require_corrupt(expected: dict[int, str]) -> None:
        answers = trial.sweep(timeout_ms=2000, all_ok=False)
        found = {page: answer.status for page, answer in answers.items() if answer.status != "ok"}
        require(found == expected, f"expected {expected}, but the pages that failed were {found}")

    pool = trial.start(Shape(pages=16384))
    trial.allowed.add("corrupt")
    written = trial.sweep()
    # A read mends page 1's primary copy, and a move page 2's, so each can then do without its backup.
    flip(1, "primary")
    trial.sweep()
    flip(2, "primary")
    move(2)
    flip(1, "backup")
    flip(2, "backup")
    trial.sweep()
    # A page with no good copy stays an error wherever it goes, until it is written.
    flip(3, "primary", "backup")
    require_corrupt({3: "corrupt"})
    move(3)
    require_corrupt({3: "corrupt"})
    trial.sweep(reads=0)
    trial.finish()


def mend_over_a_path_that_loses_pages(trial: Trial) -> None:
    """Nobody writes, so the two servers stay on good terms."""
    pool = trial.start(Shape(pages=16384))
    written = trial.sweep()
    copies = pool.locate(1)
    pool.network.narrow(copies["backup"], copies["primary"])
    flip_copies(pool, 1, written[1].value, "primary")
    wait_for("the mend", lambda: trial.sweep(timeout_ms=2000, all_ok=False)[1].status == "ok")
    pool.network.heal()
    trial.finish()


def restored_page_goes_bad(trial: Trial) -> None:
    """A second restore must not take the region for its own finished work."""
    def restore_anew() -> None:
        pool.command("region", "drop", REGION, "--yes")
        pool.command("restore", saved, REGION)

    pool = trial.start(Shape(pages=16384))
    written = trial.sweep()
    saved = str(trial.site.folder / "saved")
    pool.command("checkpoint", REGION, saved)
    restore_anew()
    pool.command("restore", saved, REGION)
    flip_copies(pool, 3, written[3].value, "primary", "backup")
    require(not pool.attempt("restore", saved, REGION), "a restore left a corrupt page, and succeeded")
    restore_anew()
    trial.finish()


def bits_flipped_on_the_wire(trial: Trial) -> None:
    """On one client's links, and on all that s0 makes or takes, while it is drained and then refilled."""
    others = [f"s{number}" for number in range(1, 5)]
    proxy = relay(trial, [("h1", server) for server in ["s0", *others]] + [("s0", other) for other in others]
                  + [(other, "s0") for other in others])
    pool = trial.start()
    trial.usual_load("--rate", 700)
    proxy.flip_share = 0.005
    pool.command("drain", "s0", "--wait", "--batch", "4")
    pool.attempt("drain", "s0", "--cancel")
    pool.command("rebalance", "--on")
    wait_for("300 flips", lambda: int(proxy.flips) >= 300)
    proxy.flip_share = 0
    trial.settle()
    pool["s1"].kill()
    trial.finish()


def full_target(trial: Trial) -> None:
    """An overcommitted server fills up while it replaces another. What it cannot take stays at the source."""
    pool = trial.start(Shape(servers=4, pages=16384, server_options=("--overcommit",)))
    trial.usual_load()
    small = pool.add_server(memory="8MiB")
    pool.await_health()
    pool.command("replace", "s0", small, "--use-reserve")

    def has_filled() -> bool:
        """A full shard drops the moves that it could not finish, and their pages are then sent again."""
        drain = pool.server("s0")["drain"]
        sent_again = int(drain["copies_sent"]) - int(drain["copies_total"])
        return int(pool.server(small)["pages_held"]) + max(sent_again, 0) > 1024

    wait_for("the target to fill", has_filled)
    time.sleep(3)
    trial.sweep()
    require(pool.server(small)["pages_held"] <= 2048, "the target holds more than its memory")
    pool.attempt("drain", "s0", "--cancel")
    trial.settle()
    pool["s1"].kill()
    trial.finish()


def peers_stop_reading(trial: Trial) -> None:
    """First a client that goes on asking, then a backup. Neither may bloat a server or starve others."""
    servers = [f"s{number}" for number in range(5)]
    client_proxy = relay(trial, [("h4", server) for server in servers])
    backup_proxy = relay(trial, [(server, "s0") for server in servers[1:]])
    pool = trial.start()
    others = trial.usual_load()
    trial.load("h4", "--reads", 1, "--rate", 10_000, "--depth", 4096, "--renew")
    trial.allowed.add("lease_expired")
    before = {name: pool[name].resident_bytes() for name in servers}
    for client_stops in (True, False):
        client_proxy.holds_replies, backup_proxy.holds_requests = client_stops, not client_stops
        time.sleep(3)
        if client_stops:
            trial.await_service(others)
        for name in servers:
            growth = pool[name].resident_bytes() - before[name]
            require(growth < 128 * MEBIBYTE, f"{name} grew by {growth // MEBIBYTE} MiB")
        client_proxy.holds_replies = backup_proxy.holds_requests = False
        trial.settle()
    trial.finish()


def client_asks_without_reading(trial: Trial) -> None:
    """It asks for 40 MB a second. With the usual timeouts it would give up before the kernel's buffers were
    full, and a server that queued answers without limit would pass."""
    servers = ["s0", "s1", "s2"]
    proxy = relay(trial, [("h1", server) for server in servers])
    pool = trial.start(Shape(servers=len(servers), settings={"link_timeout": "30s", "host_lease": "30s"}))
    trial.load("h1", "--hosts", 1, "--reads", 1, "--rate", 10_000, "--depth", 40_000, "--timeout-ms", 30_000)
    before = {name: pool[name].resident_bytes() for name in servers}
    proxy.holds_replies = True
    time.sleep(4)
    for name in servers:
        growth = (pool[name].resident_bytes() - before[name]) // MEBIBYTE
        log(f"{name} grew by {growth} MiB")
        require(growth < 16, f"{name} grew by {growth} MiB")
    proxy.holds_replies = False
    trial.finish()
