"""Hash tables on a real pool, from Python and the example."""

import gzip
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, nullcontext

import numpy
import pytest

import pagepool
from examples.demo.ecoli import compare_with_jellyfish
from examples.demo.pool import Pool
from examples.demo.programs import run

from .guide import CHECKOUT


def create_in(pool, name, **shape):
    return pagepool.HashTable.create(name, input="keys", writers=1, config=pool.config, **shape)


def open_in(pool, name):
    return pagepool.HashTable.open(name, input="keys", config=pool.config)


@pytest.fixture
def create(pool, request):
    return lambda **shape: create_in(pool, request.node.name, **shape)


def compiled(workshop, pool, folder, source):
    run("gcc", "-std=c99", "-O2", "-pedantic", "-Wall", "-Wextra", "-Werror", f"-I{CHECKOUT}/include",
        CHECKOUT / "tests/interfaces" / source, f"-L{workshop.build}", f"-Wl,-rpath,{workshop.build}",
        "-lpagepool", cwd=folder)
    return "env", f"PAGEPOOL_CONFIG={pool.config}", folder / "a.out"


def test_c_keys_count_alike_in_each_form(workshop, pool, tmp_path):
    assert run(*compiled(workshop, pool, tmp_path, "plain_keys.c")) == ""


def test_a_table_grows_under_a_reader_and_a_successor(create, pool):
    keys = numpy.random.default_rng(1).integers(0, 200_000, 600_000, dtype="u8")
    with pool.agent():
        reader, first = create(), create().writer(0)
        first.add(keys[:1000], position=1000)
        first.flush()
        with create().writer(0) as second:
            first.add(keys[1000:2000], position=2000)
            second.add(keys[second.position:], position=len(keys))
            second.finish()
        with pytest.raises(pagepool.Conflict):
            first.flush()
        create().seal()

        distinct, counts = numpy.unique(keys, return_counts=True)
        assert (reader.look_up(distinct) == counts).all()
        found, values = map(numpy.concatenate, zip(*(reader.scan(part, 3) for part in (1, 2, 3))))
        assert (numpy.sort(found) == distinct).all() and (values[found.argsort()] == counts).all()


def test_a_table_that_has_expired_is_made_again_only_on_purpose(create, pool, request):
    create()
    with pagepool.Client(config=pool.config) as client:
        client.open_region(request.node.name).set_expiry(1)
        while request.node.name in client.list_regions():
            time.sleep(0.05)
        with pytest.raises(pagepool.NoRegion, match="has expired"):
            create()
        client.create_region(request.node.name, 1)
    assert len(create().scan_stored()[0]) == 0


def test_a_table_that_was_dropped_under_a_job_is_not_made_again_by_it(create, pool, request, monkeypatch):
    with pagepool.Client(config=pool.config) as operator:
        for job in ("17", "18"):
            monkeypatch.setenv("PAGEPOOL_JOB", job)
            create()
        operator.drop_region(request.node.name)
    with pytest.raises(pagepool.NoRegion, match="was dropped"):
        create()
    monkeypatch.setenv("PAGEPOOL_JOB", "19")
    create().drop()
    create()


@pytest.mark.parametrize("job", ["", "17"])
def test_a_table_that_two_tasks_shared_is_not_made_again_after_their_own_drop(pool, monkeypatch, job):
    monkeypatch.setenv("PAGEPOOL_JOB", job)
    name = f"shared{job}"
    for _ in range(2):
        create_in(pool, name).drop()
    create_in(pool, name)
    open_in(pool, name).drop()
    with pytest.raises(pagepool.NoRegion, match="was dropped"):
        create_in(pool, name)


def test_long_keys_and_values_of_any_dtype(create):
    table = create(key_size=32, value_size=4, counts=False)
    keys = numpy.arange(24, dtype="u8").reshape(6, 4)
    with table.writer(0) as writer:
        writer.insert(keys[::2], numpy.array([0.5, -1, 0], "f4"), position=1)
        writer.finish()
    assert table.look_up(keys).view("f4").tolist() == [0.5, 0, -1, 0, 0, 0]
    assert table.contains(keys).tolist() == [True, False] * 3
    assert table.contains(table.scan()[0]).all() and table.contains([keys[0].tobytes()]).all()


def test_a_set_has_no_values(create):
    table = create(key_size=3, value_size=0, counts=False)
    assert len(table.scan_stored()[0]) == 0
    with table.writer(0) as writer:
        writer.insert([b"ACG", b"ACG"], position=1)
        writer.finish()
    assert table.scan()[0].tolist() == [b"ACG"]


def test_integers_mean_the_same_in_any_form_and_other_things_are_refused(create):
    table = create()
    writer = table.writer(0)
    forms = [[5], range(5, 6), numpy.array([5], "i2"), numpy.array([5], ">u8"), []]
    for position, keys in enumerate(forms, 1):
        writer.add(keys, keys, position=position)
    for keys, amounts in [([1.5], None), ([-1], None), (numpy.ones(1), None), (5, None), ([5], [1, 1]),
                          (numpy.ones((2, 2), "u8"), None), ([5], numpy.array([-1])), ([5], numpy.ones(1)),
                          (numpy.ma.array([5], mask=True), None), ([5], numpy.array([[-1]])),
                          (bytearray(8), None), (memoryview(bytes(8)), None)]:
        with pytest.raises(pagepool.Invalid):
            writer.add(keys, amounts, position=9)
    writer.finish()
    assert table.look_up([5, 2**64 - 1]).tolist() == [20, 0]


def test_keys_may_be_records_unless_they_have_padding(create):
    table = create(key_size=16)
    padded = numpy.dtype("u8, u1", align=True)
    with table.writer(0) as writer:
        writer.add(numpy.zeros(2, "u8, (2,)u4"), position=1)
        for dtype in (padded, [("inner", padded, (1,))], [("wide", numpy.longdouble)]):
            with pytest.raises(pagepool.Invalid, match="padding"):
                writer.add(numpy.zeros(2, dtype), position=2)
        with pytest.raises(pagepool.Invalid, match="addresses"):
            writer.add(numpy.array([(7, "ACGT")], "u8, O"), position=2)
    assert table.look_up_stored([bytes(16)]).tolist() == [2]


def test_a_region_that_is_no_table_is_left_alone(create, pool, request):
    with pagepool.Client(pool.config, timeout=30) as client:
        region = client.create_region(request.node.name, 2)
        with pytest.raises(pagepool.Exists):
            create()
        assert region.read(0, bytearray(4096)) == 0


def test_the_example_counts_as_jellyfish_does_however_often_it_runs(workshop, pool, tmp_path):
    reads, counts = tmp_path / "reads.fq", tmp_path / "our.counts"
    packed = workshop.example("bowtie2-examples", "reads_1.fq.gz")
    reads.write_bytes(gzip.decompress(packed.read_bytes()))
    for rank, file in ((0, reads), (1, packed), (0, packed)):
        run("env", f"PAGEPOOL_CONFIG={pool.config}", workshop.build / "count_kmers", file, rank, 2)
    keys, values = pagepool.HashTable.open_any("kmers", config=pool.config).scan()
    letters = numpy.frombuffer(b"ACGT", "u1")[keys.view("i8")[:, None] >> numpy.arange(60, -1, -2) & 3]
    kmers = letters.view("S31")[:, 0]
    counts.write_bytes(b"".join(b"%s %d\n" % entry for entry in zip(kmers.tolist(), values.tolist())))
    compare_with_jellyfish(reads, counts)


def test_items_that_would_come_back_as_others_are_refused(create):
    table = create(counts=False)
    with pytest.raises(pagepool.Invalid, match="another order"):
        table.contains_stored(numpy.zeros(1, "u4,u4")[["f1", "f0"]])
    for dtype in (">f8", ">i8", "<u4,>u4", [("pair", ">u4", (2,))]):
        with pytest.raises(pagepool.Invalid, match="big-endian"):
            table.writer(0).insert([1], numpy.ones(1, dtype), position=1)


def test_a_writer_whose_failure_was_raised_does_not_fail_its_successor(create, pool, monkeypatch):
    monkeypatch.setenv("PAGEPOOL_JOB", "doomed")
    writer = create().writer(0)
    writer.add([1], position=1)
    pool.run("fence", "--job", "doomed")
    with pytest.raises(pagepool.Fenced):
        writer.flush()
    with create().writer(0) as successor:
        assert successor.position == 0
        successor.add([2], position=1)
    assert create().look_up_stored([1, 2]).tolist() == [0, 1]


def test_a_task_that_takes_its_writer_again_cannot_skip_what_it_had_gathered(create):
    table = create()
    table.writer(0).add([1], position=1)
    with pytest.raises(pagepool.Invalid, match="read its position, which is 0"):
        table.writer(0).add([2], position=2)
    with pytest.raises(pagepool.Invalid, match="read its position, which is 0"):
        table.writer(0).finish()


TASK = """
import os, pagepool, sys
table = pagepool.HashTable.create(sys.argv[1], input="keys", writers=1, config=sys.argv[2])
writer = table.writer(0)
writer.add([1], position=writer.position + 1)
"""


def test_a_forked_child_may_exit_in_its_parents_block(pool):
    ending = "with writer:\n if os.fork() == 0: sys.exit(0)\n print(os.wait()[1])"
    assert run(sys.executable, "-c", TASK + ending, "left", pool.config) == "0\n"


@pytest.mark.parametrize("call", ["add([1], position=2)", "flush()", "finish()"])
def test_a_forked_child_is_refused_its_parents_writer(pool, call):
    ending = (f"if os.fork() == 0:\n try: writer.{call}\n"
              " except pagepool.Invalid: print('refused', flush=True)\n os._exit(0)\nos.wait()")
    assert run(sys.executable, "-c", TASK + ending, "inherited", pool.config) == "refused\n"


def test_a_writer_is_freed_in_peace_after_its_task_has_dropped_the_table(pool):
    ending = "table.drop(); del writer; print('on')"
    assert run(sys.executable, "-c", TASK + ending, "dropped", pool.config) == "on\n"


def test_a_writer_goes_on_after_an_exception_where_a_signal_would_raise_one(create):
    def interrupt(frame, event, argument):
        if event == "c_return" and frame.f_globals["__name__"] == "pagepool._table":
            raise KeyError

    writer = create().writer(0)
    with pytest.raises(KeyError):
        sys.setprofile(interrupt)  # Raising removes it.
        writer.flush()
    assert writer.position == 0


def test_a_sealed_table_takes_a_limit_for_its_cache_until_it_is_read(create):
    writer = create().writer(0)
    writer.add([7], position=1)
    writer.finish()
    create().seal()
    table = create()
    table.limit_cache(1 << 20)
    assert table.look_up([7]).tolist() == [1]
    with pytest.raises(pagepool.Invalid, match="first read"):
        table.limit_cache(2 << 20)


@contextmanager
def stalled(pool, *processes):
    for process in processes:
        pool.signal(process, signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            pool.signal(process, signal.SIGCONT)


INTERRUPTED_TASK = TASK + """
import signal
def interrupt(*_):
    try:
        writer.position
    except pagepool.Invalid:  # It is in its call.
        raise KeyError
    signal.setitimer(signal.ITIMER_REAL, 0.05)
signal.signal(signal.SIGALRM, interrupt)
input("ready\\n")
signal.setitimer(signal.ITIMER_REAL, 0.05)
try:
    writer.finish()
except KeyError:
    input("raised\\n")
"""


@pytest.mark.parametrize("goes_on", [True, False])
def test_a_signal_in_a_finish_loses_no_keys_in_silence(workshop, goes_on):
    with Pool(workshop, 3, ["silence=120s", "host_lease=120s"]) as pool:
        words = [sys.executable, "-c", INTERRUPTED_TASK + "writer.finish()" * goes_on, "t", pool.config]
        with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as task:
            assert task.stdout.readline() == "ready\n"
            with stalled(pool, "s0", "s1", "s2"):
                print(file=task.stdin, flush=True)
                assert task.stdout.readline() == "raised\n"
            print(file=task.stdin, flush=True)
        assert task.returncode == 0
        with nullcontext() if goes_on else pytest.raises(pagepool.Conflict):
            assert open_in(pool, "t").look_up([1]).tolist() == [1]


TASK_THAT_EXITS_IN_A_CALL = TASK + """
import threading, time
input("ready\\n")
threading.Thread(target=writer.finish, daemon=True).start()
try:
    while writer.position:
        time.sleep(0.01)
except pagepool.Invalid:  # The thread is in its call.
    sys.exit(7)
"""


def test_a_task_may_exit_while_a_thread_is_in_its_writers_call(workshop):
    with Pool(workshop, 3, ["silence=120s", "host_lease=120s"]) as pool:
        words = [sys.executable, "-c", TASK_THAT_EXITS_IN_A_CALL, "t", pool.config]
        with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as task:
            assert task.stdout.readline() == "ready\n"
            with stalled(pool, "s0", "s1", "s2"):
                print(file=task.stdin, flush=True)
                assert task.wait() == 7
        table = open_in(pool, "t")
        with pytest.raises(pagepool.Conflict):
            table.look_up([1])
        successor = table.writer(0)
        assert successor.position == 0
        successor.add([1], position=1)
        successor.finish()
        assert table.look_up([1]).tolist() == [1]


def test_calls_wait_for_the_directory_as_long_as_for_a_page(workshop):
    with Pool(workshop, 3, ["silence=30s", "host_lease=60s"]) as pool, ThreadPoolExecutor(3) as threads:
        old = create_in(pool, "old")
        create_in(pool, "kept")
        with stalled(pool, "d0", "d1", "d2"):
            calls = [threads.submit(create_in, pool, "new"), threads.submit(open_in, pool, "kept"),
                     threads.submit(old.drop)]
            assert not wait(calls, timeout=12).done  # A plain client gives up after 10 s.
        assert [call.exception() for call in calls] == [None] * 3
        assert pool.run("status")["regions"] == 2


def test_an_outage_gives_unavailable_and_only_after_the_whole_timeout(workshop):
    # The third server keeps the lease from lapsing, and every write needs one of the other two.
    with Pool(workshop, 3, ["silence=120s", "host_lease=120s"]) as pool, ThreadPoolExecutor(4) as threads:
        tables = [create_in(pool, name) for name in "abcd"]

        def seconds_to_fail(table):
            start = time.monotonic()
            with pytest.raises(pagepool.Unavailable):
                table.writer(0)
            return time.monotonic() - start

        with stalled(pool, "s0", "s1"):
            assert min(threads.map(seconds_to_fail, tables)) >= 60
