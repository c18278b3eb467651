"""The Python package."""

import os
import pickle
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy
import pytest

import pagepool
from examples.demo.pool import Pool
from pagepool import PAGE_SIZE

from .guide import CHECKOUT


@pytest.fixture
def client(pool):
    with pagepool.Client(pool.config, timeout=30) as connected:
        yield connected


@pytest.fixture
def region(client):
    made = client.create_region(f"test-{client.id}", 64)
    for page in range(made.pages):  # So the links are open, and a write is sent even to a stopped server.
        made.read_range(page, 0, bytearray(1))
    return made


def test_a_sealed_region_is_read_and_not_written(client, region):
    region.write(1, b"x" * PAGE_SIZE)
    with pytest.raises(pagepool.Invalid):
        client.limit_cache(-1)
    client.limit_cache(2**20)
    region.seal()
    with pytest.raises(pagepool.Sealed) as refused:
        region.fetch_add(1, 0, 1)
    assert not refused.value.in_doubt
    page = bytearray(PAGE_SIZE)
    assert region.read(1, page) == 1 and page == b"x" * PAGE_SIZE


def has_stopped(pool, name):
    """A signal takes a moment to stop every thread."""
    tasks = Path("/proc", (pool.folder / f"{name}.pid").read_text().strip(), "task")
    with suppress(FileNotFoundError, ProcessLookupError):  # A thread has just ended.
        return all(stat.read_text().rpartition(") ")[2][0] == "T" for stat in tasks.glob("*/stat"))
    return False


@contextmanager
def servers_stopped(pool, names=None):
    names = names or [server["name"] for server in pool.run("status")["servers"]]
    for name in names:
        pool.signal(name, signal.SIGSTOP)
    try:
        while not all(has_stopped(pool, name) for name in names):
            time.sleep(0.001)
        yield
    finally:
        for name in names:
            pool.signal(name, signal.SIGCONT)


def settle(error):
    while True:
        assert error.resolvable
        try:
            return error.retry()
        except pagepool.InDoubt as again:
            error = again


def test_a_client_has_its_own_job_or_the_environments(pool, monkeypatch):
    monkeypatch.setenv("PAGEPOOL_JOB", "17")
    with pagepool.Client(pool.config, name="task") as first, \
            pagepool.Client(pool.config, name="task", job="18") as second:
        jobs = {host["id"]: host["job"] for host in pool.run("hosts")["hosts"]}
        assert (jobs[first.id], jobs[second.id]) == ("17", "18")


def test_a_task_of_an_earlier_attempt_cannot_take_its_name_back(pool, monkeypatch):
    def client_of(attempt):
        monkeypatch.setenv("PAGEPOOL_ATTEMPT", attempt)
        return pagepool.Client(pool.config, name="task", job="requeued")

    with client_of("2") as successor, client_of("1") as late:
        with pytest.raises(pagepool.Fenced):
            late.take_over_name()
        successor.take_over_name()
    with client_of("1") as later_still, pytest.raises(pagepool.Fenced):
        later_still.take_over_name()
    for wrong in ("0", "-1", "2x", "9" * 20):
        with pytest.raises(pagepool.Invalid, match="PAGEPOOL_ATTEMPT"):
            client_of(wrong)


def test_every_status_has_a_class():
    header = (CHECKOUT / "include/pagepool/request.hpp").read_text()
    statuses = set(re.findall(r"case Status::(\w+):", header))
    statuses -= {"ok", "in_flight"}  # Python cannot submit a request.
    for status in statuses:
        kind = getattr(pagepool, status.title().replace("_", ""))
        assert issubclass(kind, pagepool.Error) and kind.status == status
    assert len(statuses) == len(pagepool.Error.__subclasses__())


def test_arrays_go_to_their_pages_and_come_back(region):
    written = numpy.random.default_rng(1).random((3, 512))
    assert region.write_many(numpy.array([9, 2, 63]), written) == [1, 1, 1]
    read = numpy.ones((4, 512))
    assert region.read_many([2, 63, 0, 9], read) == [1, 1, 0, 1]
    assert (read[[3, 0, 1]] == written).all() and not read[2].any()
    assert region.read_many([], bytearray()) == []


def test_a_batch_tells_which_pages_conflicted(region):
    region.write(1, bytes(PAGE_SIZE))
    with pytest.raises(pagepool.Conflict, match="page 1") as raised:
        region.write_if_many([0, 1], b"x" * 2 * PAGE_SIZE, [0, 0])
    error = pickle.loads(pickle.dumps(raised.value))
    assert error.statuses == ["ok", "conflict"] and error.versions == [1, 1]
    assert not error.in_doubt


def test_threads_get_distinct_tickets(region):
    with ThreadPoolExecutor(8) as threads:
        tickets = threads.map(lambda _: region.fetch_add(5, 8, 1), range(400))
    assert sorted(tickets) == list(range(400))
    assert region.fetch_add(5, 8, -400) == 400
    assert region.fetch_add(5, 8, 0) == 0


def test_a_waiting_call_holds_the_buffer_and_not_the_gil(pool, region):
    page = bytearray(PAGE_SIZE)
    region.write(0, b"x" * PAGE_SIZE)
    with ThreadPoolExecutor(1) as thread, servers_stopped(pool):
        read = thread.submit(region.read, 0, page)
        time.sleep(1)
        assert not read.done()
        with pytest.raises(BufferError):
            page.clear()
    assert read.result() == 1 and page == b"x" * PAGE_SIZE


def test_retry_applies_the_first_bytes_once(pool, region):
    region.write_many([0, 1], bytes(2 * PAGE_SIZE))
    page = bytearray(b"x" * PAGE_SIZE)
    with servers_stopped(pool):
        with pytest.raises(pagepool.InDoubt) as write:
            region.write(0, page, timeout=0.3)
        with pytest.raises(pagepool.InDoubt) as add:
            region.fetch_add(1, 0, 7, timeout=0.3)
    page[:] = b"reused"

    assert settle(write.value) == 2 and write.value.retry() == 2
    assert settle(add.value) == 0
    page = bytearray(PAGE_SIZE)
    assert region.read(0, page) == 2 and page == b"x" * PAGE_SIZE
    assert region.fetch_add(1, 0, 0) == 7


def test_retry_on_a_closed_client_ends_and_keeps_the_doubt(pool, client, region):
    region.write(1, bytes(PAGE_SIZE))
    with servers_stopped(pool), pytest.raises(pagepool.InDoubt) as add:
        region.fetch_add(1, 0, 7, timeout=0.3)
    client.close()
    with pytest.raises(pagepool.Invalid, match="closed") as refused:
        add.value.retry()
    assert refused.value.in_doubt and not refused.value.resolvable


def test_an_expired_lease_needs_renewing(workshop):
    with Pool(workshop, 3, ["host_lease=1s", "silence=30s"]) as pool, \
            pagepool.Client(pool.config, timeout=30) as client:
        region = client.create_region("lease", 1)
        with servers_stopped(pool):
            with pytest.raises(pagepool.LeaseExpired):
                region.read(0, bytearray(PAGE_SIZE))
            with pytest.raises(pagepool.LeaseExpired) as refused:
                region.fetch_add(0, 0, 1)
        assert not refused.value.in_doubt
        client.renew()
        assert refused.value.retry() == 0


@pytest.mark.parametrize("call, cause", [
    (lambda r: r.read(0, bytes(PAGE_SIZE)), "not writable"),
    (lambda r: r.read(0, bytearray(10)), "has 10 bytes and must have 4096"),
    (lambda r: r.read(0, numpy.empty(512, object)), "Python objects"),
    (lambda r: r.read(0, numpy.empty(256, "O,i8")), "Python objects"),
    (lambda r: r.write(0, "x" * PAGE_SIZE), "bytes-like"),
    (lambda r: r.write(-1, bytes(PAGE_SIZE)), "whole numbers"),
    (lambda r: r.write(numpy.float32(0.5), bytes(PAGE_SIZE)), "whole numbers"),
    (lambda r: r.write(0, bytes(PAGE_SIZE), timeout=0), "timeout"),
    (lambda r: r.write_many([0, 0], bytes(2 * PAGE_SIZE)), "page 0 twice"),
    (lambda r: r.write_if_many([0], bytes(PAGE_SIZE), []), "one expected"),
    (lambda r: r.fetch_add(0, 3, 1), "offset 3 is not a multiple of 8"),
    (lambda r: r.fetch_add(0, 2**32, 1), "past the end of the page"),
])
def test_a_bad_argument_is_named_and_changes_nothing(region, call, cause):
    with pytest.raises(pagepool.Invalid, match=cause):
        call(region)
    assert region.read(0, bytearray(PAGE_SIZE)) == 0


def test_regions_raise_their_statuses(client, region):
    assert client.list_regions()[region.name] == 64
    with pytest.raises(pagepool.OutOfRange):
        region.read(64, bytearray(PAGE_SIZE))
    with pytest.raises(pagepool.Exists):
        client.create_region(region.name, 1)
    with pytest.raises(pagepool.NoSpace):
        client.create_region("huge", 2**24)
    client.drop_region(region.name)
    with pytest.raises(pagepool.NoRegion, match=region.name):
        client.open_region(region.name)
    client.close()
    with pytest.raises(pagepool.Invalid, match="closed"):
        region.read(0, bytearray(PAGE_SIZE))


def test_a_child_process_needs_its_own_client(pool, client, region):
    if (child := os.fork()) == 0:
        try:
            with pytest.raises(pagepool.Invalid):
                region.fetch_add(0, 0, 1)
            client.close()
            with pagepool.Client(pool.config, timeout=30) as own:
                own.open_region(region.name).fetch_add(0, 0, 10)
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    assert region.fetch_add(0, 0, 0) == 10


def test_a_program_exits_cleanly_while_daemon_threads_read(pool, region):
    program = """
import sys, threading, time, pagepool
region = pagepool.Client(sys.argv[1], timeout=30).open_region(sys.argv[2])
def prefetch():
    while True:
        region.read(0, bytearray(pagepool.PAGE_SIZE))
for _ in range(8):
    threading.Thread(target=prefetch, daemon=True).start()
time.sleep(0.2)
"""
    command = [sys.executable, "-c", program, pool.config, region.name]
    assert subprocess.run(command, timeout=60).returncode == 0


@pytest.mark.parametrize("call", ["client.checkpoint(sys.argv[2], sys.argv[3], progress=linger)",
                                  "region.fetch_add_many(map(linger, range(2)), 0, 0)"])
def test_a_program_exits_cleanly_while_a_daemon_thread_is_called_back(pool, region, tmp_path, call):
    region.write(0, bytes(PAGE_SIZE))
    program = f"""
import sys, threading, time, pagepool
client = pagepool.Client(sys.argv[1], timeout=30)
region = client.open_region(sys.argv[2])
inside = threading.Event()
def linger(*_):
    inside.set()
    while True:
        time.sleep(0.001)
class Slow:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)
threading.Thread(target=lambda: {call}, daemon=True).start()
inside.wait()
sys.modules["slow"] = Slow()  # So the thread asks for the GIL while the interpreter is exiting.
"""
    command = [sys.executable, "-c", program, pool.config, region.name, tmp_path]
    assert subprocess.run(command, timeout=60).returncode == 0


@pytest.mark.parametrize("method, pages", [("__array__", "Pages()"), ("__index__", "[Pages()]")])
def test_a_program_exits_cleanly_while_a_daemon_thread_converts_an_argument(pool, region, method, pages):
    program = f"""
import sys, threading, pagepool
region = pagepool.Client(sys.argv[1], timeout=30).open_region(sys.argv[2])
inside = threading.Event()
class Pages:
    def {method}(self):
        inside.set()
        while True:
            pass
threading.Thread(target=lambda: region.fetch_add_many({pages}, 0, 0), daemon=True).start()
inside.wait()
"""
    done = subprocess.run([sys.executable, "-c", program, pool.config, region.name], timeout=60)
    assert done.returncode == 0


@pytest.mark.parametrize("call", ["region.fetch_add_many((Number() for _ in range(2)), 0, 0)",
                                  "region.write_many([0], Buffer(pagepool.PAGE_SIZE))",
                                  "region.read_many([0], Buffer(pagepool.PAGE_SIZE))"])
def test_a_program_exits_cleanly_while_a_daemon_thread_frees_an_argument(pool, region, call):
    program = f"""
import sys, threading, time, pagepool
region = pagepool.Client(sys.argv[1], timeout=30).open_region(sys.argv[2])
inside = threading.Event()
def linger(_):
    inside.set()
    while True:
        time.sleep(0.001)
class Number(int):
    __del__ = linger
class Buffer(bytearray):
    __del__ = linger
class Slow:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)
threading.Thread(target=lambda: {call}, daemon=True).start()
inside.wait()
sys.modules["slow"] = Slow()  # So the thread asks for the GIL while the interpreter is exiting.
"""
    done = subprocess.run([sys.executable, "-c", program, pool.config, region.name], timeout=60)
    assert done.returncode == 0


NO_MEMORY = """
#include <pthread.h>
#include <stddef.h>
void* __libc_malloc(size_t size);
static _Atomic pthread_t spared;
_Atomic int refusals;
void refuse_other_threads(void) { spared = pthread_self(); }
void* malloc(size_t size) {
  if (spared == 0 || spared == pthread_self()) return __libc_malloc(size);
  ++refusals;
  return NULL;
}
"""


def test_a_program_outlives_the_library_thread_running_out_of_memory(pool, region, tmp_path):
    """Python loads the C++ runtime late, so a thread's first exception would itself need memory."""
    library = tmp_path / "no_memory.so"
    compiler = ["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", library]
    subprocess.run(compiler, input=NO_MEMORY, text=True, check=True)
    program = """
import ctypes, os, sys, time, pagepool
def is_asleep(thread):
    return open(f"/proc/self/task/{thread}/stat").read().rpartition(") ")[2][0] == "S"
region = pagepool.Client(sys.argv[1], timeout=30).open_region(sys.argv[2])
while not all(is_asleep(thread) for thread in os.listdir("/proc/self/task") if int(thread) != os.getpid()):
    time.sleep(0.01)
process = ctypes.CDLL(None)
process.refuse_other_threads()
while ctypes.c_int.in_dll(process, "refusals").value == 0:
    time.sleep(0.01)
try:
    region.fetch_add(0, 0, 1)
except pagepool.Fenced as error:
    print(error)
"""
    done = subprocess.run([sys.executable, "-c", program, pool.config, region.name], timeout=60, text=True,
                          capture_output=True, env={**os.environ, "LD_PRELOAD": str(library)})
    assert done.returncode == 0, done.stderr
    assert "ran out of memory" in done.stdout


def test_a_failed_read_lets_go_of_its_buffer_and_retry_takes_it_again(pool, region):
    region.write(0, b"x" * PAGE_SIZE)
    page = bytearray(PAGE_SIZE)
    with servers_stopped(pool), pytest.raises(pagepool.Error) as raised:
        region.read(0, page, timeout=0.05)
    page.clear()
    with pytest.raises(pagepool.Invalid, match="has 0 bytes"):
        raised.value.retry()
    page += bytes(PAGE_SIZE)
    while not page[0]:
        with suppress(pagepool.Retry, pagepool.Unavailable):
            assert raised.value.retry() == 1
    assert page == b"x" * PAGE_SIZE


@pytest.mark.parametrize("kind", ["M8[ns]", "m8[s]", [("key", "u8"), ("seen", "M8[s]")]])
def test_dates_are_plain_data(region, kind):
    sent = numpy.frombuffer(os.urandom(PAGE_SIZE), kind)
    back = numpy.zeros(2 * len(sent), kind)[::2]
    region.write(0, sent)
    region.read(0, back)
    assert back.tobytes() == sent.tobytes()


def test_a_checkpoint_comes_back_or_names_its_fault(client, region, tmp_path):
    data = os.urandom(2 * PAGE_SIZE)
    for _ in range(3):
        region.write_many([1, 60], data)
    with pytest.raises(pagepool.Conflict, match="was written while"):
        client.checkpoint(region.name, tmp_path, progress=lambda *_: (
            region.write(1, data[:PAGE_SIZE])))
    assert not client.checkpoint(region.name, tmp_path, parts=2).complete
    assert client.checkpoint(region.name, tmp_path, part=2, parts=2).complete
    assert pagepool.verify_checkpoint(tmp_path) == (True, 64, 2, 2)

    client.drop_region(region.name)
    seen = []
    client.restore(tmp_path, region.name, progress=lambda *at: seen.append(at))
    back = bytearray(len(data))
    assert client.open_region(region.name).read_many([1, 60], back) == [4, 3]
    assert back == data and seen[-1] == (2, 2)

    next(tmp_path.glob("*/2.pages")).unlink()
    with pytest.raises(pagepool.Corrupt, match="2.pages is missing"):
        client.restore(tmp_path, "other")
    with pytest.raises(pagepool.Invalid, match="whole numbers"):
        client.checkpoint(region.name, tmp_path, part=-1)


def test_a_new_region_replaces_a_checkpoint_only_if_told(client, region, tmp_path):
    region.write(0, bytes(PAGE_SIZE))
    client.checkpoint(region.name, tmp_path)
    client.drop_region(region.name)
    client.create_region(region.name, 3)
    with pytest.raises(pagepool.Exists, match="does not descend"):
        client.checkpoint(region.name, tmp_path)
    assert pagepool.verify_checkpoint(tmp_path).written == 1
    assert client.checkpoint(region.name, tmp_path, replace=True).complete
    assert pagepool.verify_checkpoint(tmp_path).pages == 3


def test_an_exception_in_progress_stops_a_checkpoint(client, region, tmp_path):
    def interrupt(done, total):
        raise KeyboardInterrupt

    region.write(0, bytes(PAGE_SIZE))
    with pytest.raises(KeyboardInterrupt):
        client.checkpoint(region.name, tmp_path, progress=interrupt)
    assert not (tmp_path / "pagepool-manifest").exists()
    assert client.checkpoint(region.name, str(tmp_path)).complete
