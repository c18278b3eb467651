"""The nbdkit plugin, driven by fio."""

import ctypes
import os
import shlex
import signal
import socket
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest

from examples.demo.pool import Pool
from examples.demo.programs import Failure, run, started


def nbdkit(workshop, *arguments):
    return ["nbdkit", workshop.build / "nbdkit-pagepool-plugin.so", *arguments]


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@contextmanager
def disk(workshop, pool, name, *options):
    """Yields a way to make fio commands. nbdkit forks, as it usually does."""
    pool.run("region", "create", name, "--size", "16MiB")
    path, pid = workshop.scratch / name, workshop.scratch / f"{name}.pid"
    run(*nbdkit(workshop, "-U", path, "-P", pid, "config=pool.toml",
                f"region={name}", *options), cwd=pool.folder)
    wait_until(lambda: pid.exists() and pid.read_text())
    try:
        yield lambda *job: [
            "fio", "--name=check", "--ioengine=nbd", "--verify=crc32c",
            f"--uri=nbd+unix://?socket={path}", "--verify_state_save=0",
            "--rw=randwrite", "--iodepth=16", *job]
    finally:
        os.kill(int(pid.read_text()), signal.SIGTERM)


def test_fio_verifies_through_a_drain_and_a_crash(workshop):
    resting = ("--offset=8M", "--size=8M", "--bs=9001")
    busy = ("--size=8M", "--bsrange=1000-20000", "--verify_backlog=256",
            "--time_based", "--runtime=300")
    log = workshop.scratch / "faults.log"

    def await_verifying():
        reads = log.read_text().count("...Read")
        wait_until(lambda: log.read_text().count("...Read") > reads)

    with (Pool(workshop, 5) as pool,
          disk(workshop, pool, "faults", "--filter=log", f"logfile={log}") as fio):
        run(*fio(*resting))
        with started(*fio(*busy)) as job:
            await_verifying()
            pool.run("drain", "s0", "--rate", "5MB/s", "--wait")
            pool.signal("s1", signal.SIGKILL)
            wait_until(lambda: pool.server("s1")["state"] == "down")
            time.sleep(1)
            assert job.poll() is None, job.communicate()
            await_verifying()
            job.terminate()
            report, _ = job.communicate()
        assert "err= 0" in report and "READ:" in report
        run(*fio(*resting, "--verify_only"))


def test_fio_notices_a_changed_page(workshop, pool, tmp_path):
    with disk(workshop, pool, "changed") as fio:
        run(*fio("--size=1M", "--bs=1000"))
        run(*fio("--size=1M", "--bs=1000", "--verify_only"))
        (tmp_path / "page").write_bytes(os.urandom(4096))
        pool.run("put", "changed", tmp_path / "page", "--tail", "keep")
        with pytest.raises(Failure, match="verify"):
            run(*fio("--size=1M", "--bs=1000", "--verify_only"), cwd=tmp_path)


class Link:
    """Speaks NBD itself, so that it can leave replies unread."""

    READ, WRITE, FLUSH = 0, 1, 3
    CAN_MULTI_CONN = 1 << 8

    def __init__(self, address, family=socket.AF_UNIX):
        self.socket = socket.socket(family)
        self.socket.connect(address)
        self.take(18)

    def open(self):
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
        _, self.flags = struct.unpack(">QH", self.take(10))

    def take(self, size):
        return self.socket.recv(size, socket.MSG_WAITALL)

    def send(self, command, data=b"", size=0):
        self.socket.sendall(struct.pack(
            ">IHHQQI", 0x25609513, 0, command, 0, 0, size or len(data)) + data)

    def reply(self, size=0):
        """The bytes that were read, or None after an error."""
        _, error, _ = struct.unpack(">IIQ", self.take(16))
        return None if error else self.take(size) if size else b""

    def call(self, command, data=b"", size=0):
        self.send(command, data, size)
        return self.reply(size)


@pytest.mark.parametrize("name, command, data, expected", [
    ("flushed", Link.FLUSH, b"", bytes(3)),
    ("rewritten", Link.WRITE, b"new", b"new"),
])
def test_a_write_that_is_unread_at_a_hang_up_never_lands_late(
        workshop, pool, name, command, data, expected):
    with disk(workshop, pool, name, "--threads=1", "direct=true"):
        # Nothing tells apart the sockets of peers that connect together.
        old, new = (Link(str(workshop.scratch / name)) for _ in range(2))
        old.open()
        new.open()
        # Its only thread is stuck until this reply is taken.
        old.send(Link.READ, size=16 << 20)
        old.send(Link.WRITE, b"old")
        old.socket.shutdown(socket.SHUT_WR)
        assert new.call(command, data) is not None
        assert old.reply(16 << 20)
        assert old.reply() is None
        assert new.call(Link.READ, size=3) == expected


@pytest.mark.parametrize("command, data, expected", [
    (Link.FLUSH, b"", bytes(3)),
    (Link.WRITE, b"new", b"new"),
])
def test_a_write_that_a_tunnel_may_have_held_up_is_refused(workshop, pool, command, data, expected):
    name = f"tunnel-{command}"
    with disk(workshop, pool, name):
        tunnel, new = (Link(str(workshop.scratch / name)) for _ in range(2))
        tunnel.open()
        new.open()
        assert new.call(command, data) is not None
        # The tunnel is still connected, though its client has gone.
        assert tunnel.call(Link.WRITE, b"old") is None
        assert new.call(Link.READ, size=3) == expected


@pytest.mark.parametrize("threads", [1, 16])
def test_the_retry_filter_does_not_send_a_refused_write_again(workshop, pool, threads):
    name = f"retried-{threads}"
    with disk(workshop, pool, name, "--filter=retry", f"--threads={threads}", "retries=1", "retry-delay=1"):
        tunnel, new = (Link(str(workshop.scratch / name)) for _ in range(2))
        tunnel.open()
        new.open()
        assert new.call(Link.WRITE, b"new") is not None
        assert tunnel.call(Link.WRITE, b"old") is None
        assert new.call(Link.READ, size=3) == b"new"


def test_only_a_client_that_says_it_reads_has_the_name_of_the_process(workshop, pool):
    with disk(workshop, pool, "listed"):
        own = f"{socket.gethostname()}:{int((workshop.scratch / 'listed.pid').read_text())}"
        names = [client["name"] for client in pool.run("hosts")["hosts"]]
        assert f"{own}:reads-only" in names


@contextmanager
def two_tcp_links(workshop, pool, folder, name, size="1MiB"):
    """The older comes first."""
    with socket.socket() as port, ExitStack() as links:
        # nbdkit can listen on it, and the kernel gives it to nobody else.
        port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port.bind(("127.0.0.1", 0))
        address = port.getsockname()
        pool.run("region", "create", name, "--size", size)
        # It does not end while it has a connection, so those are closed first.
        links.enter_context(started(*nbdkit(
            workshop, "-f", "-i", address[0], "-p", address[1], "--threads=1",
            "-P", folder / "pid", f"config={pool.config}", f"region={name}", "direct=true",
            "other_users=true")))
        wait_until((folder / "pid").exists)
        pair = [Link(address, socket.AF_INET) for _ in range(2)]
        for link in pair:
            links.enter_context(link.socket)
            link.open()
        yield pair


@pytest.mark.parametrize("late_one", [0, 1])
@pytest.mark.parametrize("command, data, expected", [
    (Link.FLUSH, b"", bytes(3)),
    (Link.WRITE, b"new", b"new"),
])
def test_over_tcp_a_write_that_may_be_from_before_a_hang_up_is_refused(
        workshop, pool, tmp_path, late_one, command, data, expected):
    name = f"tcp-{late_one}-{command}"
    with two_tcp_links(workshop, pool, tmp_path, name) as links:
        late, other = links[late_one], links[1 - late_one]
        assert other.call(command, data) is not None
        # This is all that nbdkit sees of a write whose hang-up is held up.
        assert late.call(Link.WRITE, b"old") is None
        assert other.call(Link.READ, size=3) == expected
        assert other.call(Link.WRITE, b"own") is not None


@pytest.mark.parametrize("is_held_up", [False, True])
@pytest.mark.parametrize("command, data, expected", [
    (Link.FLUSH, b"", bytes(3)),
    (Link.WRITE, b"new", b"new"),
])
def test_over_tcp_a_write_that_is_unread_at_a_hang_up_never_lands_late(
        workshop, pool, tmp_path, is_held_up, command, data, expected):
    name = f"hang-up-{is_held_up:d}-{command}"
    with two_tcp_links(workshop, pool, tmp_path, name, "16MiB") as (old, new):
        # Its only thread is stuck until this reply is taken.
        old.send(Link.READ, size=16 << 20)
        old.send(Link.WRITE, b"old")
        if is_held_up:
            # The hang-up waits behind what nbdkit's socket has no room for.
            old.send(Link.WRITE, size=16 << 20)
            old.socket.send(bytes(15 << 20), socket.MSG_DONTWAIT)
        old.socket.shutdown(socket.SHUT_WR)
        assert new.call(command, data) is not None
        assert old.reply(16 << 20)
        assert old.reply() is None
        assert new.call(Link.READ, size=3) == expected
    pool.run("region", "drop", name, "--yes")


def test_only_a_direct_unix_socket_invites_several_connections(
        workshop, pool, tmp_path):
    with two_tcp_links(workshop, pool, tmp_path, "single") as (link, _):
        assert not link.flags & Link.CAN_MULTI_CONN
    with disk(workshop, pool, "relayed"):
        link = Link(str(workshop.scratch / "relayed"))
        link.open()
        assert not link.flags & Link.CAN_MULTI_CONN
    with disk(workshop, pool, "several", "direct=true"):
        links = [Link(str(workshop.scratch / "several")) for _ in range(2)]
        for link in links:
            link.open()
            assert link.flags & Link.CAN_MULTI_CONN
        for link in links * 2:
            assert link.call(Link.WRITE, b"any") is not None
            assert link.call(Link.FLUSH) is not None


@pytest.mark.parametrize("source, options, is_served", [
    ("127.0.0.1", [], False), ("127.0.0.1", ["other_users=true"], True),
    ("127.0.0.2", ["other_users=true"], True), ("192.0.2.1", ["other_users=true"], False),
    ("192.0.2.1", [], False), ("192.0.2.1", ["other_machines=true"], True),
])
def test_another_machine_is_served_only_if_that_is_asked_for(workshop, tmp_path, source, options, is_served):
    """All of it runs in a network that has nothing but its own loopback device."""
    script = """
        ip link set lo up && ip address add 192.0.2.1 dev lo || exit
        trap '"$0" down --dir pool >&2' EXIT
        "$0" up --dir pool --servers 2 --directories 1 --memory 64MiB >&2 || exit
        "$0" region create disk --size 1MiB >&2 && "$@"
    """
    ends = f"({source!r}, 10809), source_address=({source!r}, 0)"
    greet = f"import socket; print(socket.create_connection({ends}).recv(8))"
    greeting = run("env", "PAGEPOOL_CONFIG=pool/pool.toml", "unshare", "--map-root-user", "--net",
                   "sh", "-c", script, workshop.build / "pagepool", *nbdkit(
                       workshop, "region=disk", *options, "--run", shlex.join([sys.executable, "-c", greet])),
                   cwd=tmp_path)
    assert greeting.strip() == repr(b"NBDMAGIC" if is_served else b"")


class Exports:
    """nbdkits that serve one region, each with a socket of its own."""

    def __init__(self, workshop, pool, folder, stack):
        self.workshop, self.pool, self.folder, self.stack = workshop, pool, folder, stack
        self.region = folder.name
        self.processes = {}
        pool.run("region", "create", self.region, "--size", "1MiB")

    def start(self, name, *options, job=""):
        """Returns once it has joined the pool, which it does before it greets anyone."""
        pid = self.folder / f"{name}.pid"
        self.processes[name] = self.stack.enter_context(started(
            "env", f"PAGEPOOL_JOB={job}", *nbdkit(
                self.workshop, "-f", "-U", self.folder / name, "-P", pid, f"config={self.pool.config}",
                f"region={self.region}", *options)))
        wait_until(pid.exists)
        Link(str(self.folder / name)).socket.close()

    def connect(self, name):
        link = Link(str(self.folder / name))
        self.stack.callback(link.socket.close)
        link.open()
        return link

    def serve(self, name, *options, job=""):
        self.start(name, *options, job=job)
        return self.connect(name)


@pytest.fixture
def exports(workshop, pool, tmp_path):
    with ExitStack() as stack:
        yield Exports(workshop, pool, tmp_path, stack)


def writes(link):
    return link.call(Link.WRITE, b"any") is not None


@pytest.mark.parametrize("old_kind, new_kind", [
    ([], []), ([], ["writer=left"]), (["writer=left"], []), (["writer=left"], ["writer=left"])])
def test_a_new_nbdkit_takes_over_from_any_job_for_good(exports, old_kind, new_kind):
    exports.start("idle", *old_kind, job="16")
    old = exports.serve("old", *old_kind, job="17")
    assert writes(old)
    new = exports.serve("new", *new_kind, "timeout=61", job="18")
    assert new.call(Link.WRITE, b"new") is not None
    for link in (old, exports.connect("old")):
        assert not writes(link)
        assert link.call(Link.READ, size=3) is None
    with pytest.raises(struct.error):
        exports.connect("idle")
    assert new.call(Link.READ, size=3) == b"new"
    assert writes(new)


def test_named_writers_all_write_whichever_is_connected_to_first(exports):
    sole = exports.serve("sole")
    names = [f"named{number}" for number in range(6)]
    for name in names:
        exports.start(name, f"writer={name}")
    links = [exports.connect(names.pop())]
    assert not writes(sole)
    with ThreadPoolExecutor(len(names)) as threads:
        links += threads.map(exports.connect, names)
    assert all(writes(link) for link in links)
    assert writes(exports.serve("sole-again"))
    assert not any(writes(link) for link in links)


def test_a_restart_fences_the_killed_nbdkit_and_spares_a_living_twin(workshop, tmp_path):
    settings = ["silence=30s", "link_timeout=10s", "host_lease=120s"]
    with Pool(workshop, 2, settings) as pool, ExitStack() as stack:
        exports = Exports(workshop, pool, tmp_path, stack)
        killed, twin = exports.serve("killed", "writer=left"), exports.serve("twin", "writer=right")
        assert writes(killed) and writes(twin)
        exports.processes["killed"].kill()
        exports.processes["killed"].wait()
        assert writes(exports.serve("restarted", "writer=left"))
        # Unless it is fenced, the killed one is listed until its lease ends.
        writers = [host["name"].rpartition("/")[2] for host in pool.run("hosts")["hosts"]]
        assert (writers.count("left"), writers.count("right")) == (1, 1)
        assert writes(twin)


@pytest.mark.parametrize("options", [["-r"], ["-r", "writer=left"], ["--filter=cow"]])
def test_an_nbdkit_that_only_reads_neither_fences_nor_is_fenced(exports, options):
    early = exports.serve("early", *options)
    writer = exports.serve("writer")
    late = exports.serve("late", *options)
    assert writer.call(Link.WRITE, b"new") is not None
    for reader in (early, late, exports.connect("early")):
        assert reader.call(Link.READ, size=3) == b"new"


def test_nbdkits_of_a_sealed_region_all_read(exports):
    first = exports.serve("first")
    assert first.call(Link.WRITE, b"new") is not None
    exports.pool.run("region", "seal", exports.region)
    for link in (exports.serve("second"), exports.serve("third"), first):
        assert link.call(Link.READ, size=3) == b"new"


def test_a_fence_of_its_job_stops_an_nbdkit(exports):
    link = exports.serve("only", job="disk-job")
    exports.pool.run("fence", "--job", "disk-job")
    assert not writes(link)


def is_read_only(path):
    libnbd = ctypes.CDLL("libnbd.so.0")
    libnbd.nbd_create.restype = ctypes.c_void_p
    handle = ctypes.c_void_p(libnbd.nbd_create())
    assert libnbd.nbd_connect_unix(handle, bytes(path)) == 0
    answer = libnbd.nbd_is_read_only(handle)
    libnbd.nbd_close(handle)
    return answer == 1


def test_a_sealed_region_is_offered_read_only(workshop, pool):
    with disk(workshop, pool, "sealed"):
        assert not is_read_only(workshop.scratch / "sealed")
        pool.run("region", "seal", "sealed")
        assert is_read_only(workshop.scratch / "sealed")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change user")
def test_it_serves_as_a_user_who_cannot_read_the_pools_file(workshop, pool):
    pool.run("region", "create", "unprivileged", "--size", "1MiB")
    path = workshop.scratch / "unprivileged"

    def listens():
        with socket.socket(socket.AF_UNIX) as link:
            return link.connect_ex(str(path)) == 0

    with started(*nbdkit(workshop, "-f", "-u", "nobody", "-U", path,
                         f"config={pool.config}", "region=unprivileged")):
        wait_until(listens)
        assert not is_read_only(path)


@pytest.mark.parametrize("parameter, cause", [
    ("region=absent", "absent"),
    ("regoin=disk", "unknown parameter regoin"),
    ("timeout=soon", "timeout="),
    ("direct=perhaps", "direct="),
    ("writer=", "writer= takes"),
    ("writer=left/", "writer= takes"),
    ("timeout=5", "region=NAME"),
])
def test_a_bad_parameter_is_named(workshop, pool, parameter, cause):
    with pytest.raises(Failure, match=f"error: .*{cause}"):
        run(*nbdkit(workshop, "-U", "-", "--run", "true",
                    f"config={pool.config}", parameter))
