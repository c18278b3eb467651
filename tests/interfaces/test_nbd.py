"""The nbdkit plugin, driven by fio."""

import ctypes
import fcntl
import os
import signal
import socket
import struct
import termios
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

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
    with Pool(workshop, 5) as pool, disk(workshop, pool, "faults") as fio:
        run(*fio(*resting))
        with started(*fio(*busy)) as job:
            pool.run("drain", "s0", "--rate", "5MB/s", "--wait")
            pool.signal("s1", signal.SIGKILL)
            wait_until(lambda: pool.server("s1")["state"] == "down")
            time.sleep(1)
            assert job.poll() is None, job.communicate()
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

    def __init__(self, address, family=socket.AF_UNIX):
        self.socket = socket.socket(family)
        self.socket.connect(address)
        self.take(18)

    def open(self):
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
        self.take(10)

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
    with disk(workshop, pool, name, "--threads=1"):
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


def stop(pool, server):
    """Returns once every thread has stopped."""
    pool.signal(server, signal.SIGSTOP)
    pid = int((pool.folder / f"{server}.pid").read_text())
    wait_until(lambda: all("T (stopped)" in status.read_text() for status
                           in Path(f"/proc/{pid}/task").glob("*/status")))


def go_silent(link):
    """Once its bytes have arrived, it hears and acknowledges nothing more."""
    wait_until(lambda: not any(fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4))))
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    attach_filter = 26
    link.setsockopt(socket.SOL_SOCKET, attach_filter,
                    struct.pack("HP", 1, ctypes.addressof(drop_all)))


@contextmanager
def two_tcp_links(workshop, pool, folder):
    """To an nbdkit that has one thread for each, and logs in `folder`."""
    with socket.socket() as port, ExitStack() as links:
        # nbdkit can listen on it, and the kernel gives it to nobody else.
        port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port.bind(("127.0.0.1", 0))
        address = port.getsockname()
        pool.run("region", "create", "tcp", "--size", "1MiB")
        # It does not end while it has a connection, so those are closed first.
        links.enter_context(started(*nbdkit(
            workshop, "-f", "-i", address[0], "-p", address[1], "--threads=1",
            "-P", folder / "pid", "--filter=log", f"logfile={folder}/log",
            f"config={pool.config}", "region=tcp", "timeout=5")))
        wait_until((folder / "pid").exists)
        pair = [Link(address, socket.AF_INET) for _ in range(2)]
        for link in pair:
            links.enter_context(link.socket)
            link.open()
        yield pair


def test_a_write_gives_a_hang_up_time_to_follow_it_after_a_new_connection(
        workshop, pool, tmp_path):
    with two_tcp_links(workshop, pool, tmp_path) as (old, new):
        assert new.call(Link.FLUSH) is not None
        began = time.monotonic()
        assert old.call(Link.WRITE, b"old") is not None
        assert time.monotonic() - began >= 0.2


def test_a_write_is_refused_if_its_tcp_peer_stays_silent(workshop, tmp_path):
    with Pool(workshop, 2, ["silence=30s"]) as pool, \
            two_tcp_links(workshop, pool, tmp_path) as (old, new):
        for server in ("s0", "s1"):
            stop(pool, server)
        old.send(Link.READ, size=3)
        old.send(Link.WRITE, b"old")
        go_silent(old.socket)
        assert new.call(Link.FLUSH) is not None
        for server in ("s0", "s1"):
            pool.signal(server, signal.SIGCONT)
        wait_until(lambda: "...Write" in (tmp_path / "log").read_text())
        assert new.call(Link.READ, size=3) == bytes(3)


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
    ("timeout=5", "region=NAME"),
])
def test_a_bad_parameter_is_named(workshop, pool, parameter, cause):
    with pytest.raises(Failure, match=f"error: .*{cause}"):
        run(*nbdkit(workshop, "-U", "-", "--run", "true",
                    f"config={pool.config}", parameter))
