"""Tables that are edited in stages, on a real pool, and tables as ordinary Python objects."""

import multiprocessing
import os
import pickle
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest
from numpy.ma import masked_array

import pagepool

TASKS = 3
FIELDS = [("count", "u2", "add"), ("edges", "2u1", "or"), ("weight", "f4", "max"), ("owner", "u4", "first")]
DTYPE = numpy.dtype([field[:2] for field in FIELDS], align=True)


@pytest.fixture
def create(pool, request):
    def make(writers=1, **shape):
        return pagepool.HashTable.create(
            request.node.name, input="keys", writers=writers, config=pool.config, **shape)
    return make


def keys_of(task):
    return numpy.random.default_rng(task).integers(0, 300_000, 200_000, dtype="u8")


def clean(table, task, dies_at):
    """Counts, keeps what is seen twice, erases multiples of 7, and claims multiples of 5."""
    writer = table.writer(task)

    def barrier(step):
        if dies_at == (step, "before"):
            os.kill(os.getpid(), signal.SIGKILL)
        writer.barrier(step, timeout=100)
        if dies_at == (step, "after"):
            os.kill(os.getpid(), signal.SIGKILL)

    if writer.position < 1:
        writer.update(keys_of(task), {"count": 1, "weight": task - 5.5}, position=1)
    barrier(1)
    if writer.position < 2 and task == 0:
        writer.retain("count", at_least=2, position=2)
    barrier(2)
    if writer.position < 3:
        keys, _ = table.scan_stored(task + 1, TASKS)
        writer.erase(keys[keys % 7 == 0], position=3)
    barrier(3)
    if writer.position < 4:
        keys, _ = table.scan_stored()
        writer.update(keys[keys % 5 == 0], {"owner": task + 1, "count": 100}, position=4)
    writer.finish()
    barrier(4)
    table.seal()


def test_a_job_edits_one_table_exactly_though_its_tasks_die_at_each_barrier(create):
    table = create(TASKS, fields=FIELDS)
    spawning = multiprocessing.get_context("spawn")
    deaths = [[(1, "before"), (2, "before"), (3, "after")], [(1, "after"), (3, "before"), (4, "after")],
              [(2, "after"), (4, "before")]]

    def see_through(task):
        for dies_at in [*deaths[task], None]:
            process = spawning.Process(target=clean, args=(table, task, dies_at))
            process.start()
            process.join()
            assert process.exitcode == (-signal.SIGKILL if dies_at else 0)

    with ThreadPoolExecutor(TASKS) as threads:
        list(threads.map(see_through, range(TASKS)))

    counts = numpy.bincount(numpy.concatenate([keys_of(task) for task in range(TASKS)]).astype(int))
    expected = numpy.flatnonzero((counts >= 2) & (numpy.arange(len(counts)) % 7 != 0))
    weights = numpy.zeros(len(counts))
    for task in range(TASKS):
        weights[keys_of(task)] = task - 5.5
    assert table.count_keys() == len(expected)
    nodes = table.look_up(expected)
    is_claimed = expected % 5 == 0
    assert (nodes["count"] == counts[expected] + 100 * TASKS * is_claimed).all()
    assert (nodes["weight"] == weights[expected]).all()
    assert ((nodes["owner"] != 0) == is_claimed).all()


def test_records_go_in_by_name_and_come_back_with_their_types(create):
    table = create(fields=FIELDS)
    assert table.fields == FIELDS and table.value_size == table.dtype.itemsize == 12
    writer = table.writer(0)
    writer.update([1, 2], numpy.array([(1, (1, 2), -0.5, 7), (2, (0, 0), 1.5, 0)], table.dtype), position=1)
    writer.update([2], numpy.array([(9, 3)], [("owner", "i8"), ("count", ">u4")]), position=2)
    writer.update([1], {"edges": [[4, 4]]}, position=3)
    writer.finish()
    nodes = table.look_up([1, 2, 3])
    assert [nodes[name].tolist() for name, _, _ in FIELDS] == [
        [1, 5, 0], [[5, 6], [0, 0], [0, 0]], [-0.5, 1.5, 0], [7, 0, 0]]


@pytest.mark.parametrize("values, cause", [
    ({"colour": 1}, "no field 'colour'"), ({"count": 70_000}, '"count" is uint16, and cannot be 70000'),
    ({"count": numpy.array([-1, 1])}, "cannot be -1"), ({"count": [1.5, 2]}, '"count" .* only integers'),
    ({"weight": "a"}, '"weight" .* only numbers'), ({"edges": [1, 2]}, r'"edges" needs .* \(2, 2\)'),
    ({"weight": 1e39}, '"weight" .* so large'),
    ({"count": masked_array([1, 2], [0, 1])}, '"count" has masked'),
    ({"edges": [masked_array([1, 2], [0, 1])] * 2}, '"edges" has masked'),
    (masked_array(numpy.ones(2, [("count", "u8")]), [(0,), (1,)]), '"count" has masked'),
    (masked_array(numpy.ones(2, DTYPE), [False, True]), "masked"),
    (numpy.zeros(2, "V12"), "NumPy records"), ({}, "at least one field")])
def test_a_wrong_value_is_refused_by_name(create, values, cause):
    writer = create(fields=FIELDS).writer(0)
    with pytest.raises(pagepool.Invalid, match=cause):
        writer.update([1, 2], values, position=1)
    assert writer.position == 0


@pytest.mark.parametrize("fields, cause", [
    ([("a", "U3", "add")], '"a" cannot have the dtype'), ([("a", ">u4", "add")], '"a" cannot have the dtype'),
    ([("a", "u4", "xor")], '"a" cannot have the rule'), ([("a", "u4")], "a field is"),
    ([("a", "u4", "add")] * 2, "one name"), ([("a", "5u8", "add")], '"a" ends at byte 40'), ([], "1 to 8")])
def test_a_wrong_field_is_refused_by_name(create, fields, cause):
    with pytest.raises(pagepool.Invalid, match=cause):
        create(fields=fields)


def test_retain_does_not_round_a_large_bound(create):
    table = create()
    writer = table.writer(0)
    writer.add([1, 2], [2**64 - 2, 2**64 - 3], position=1)
    writer.retain(at_least=2**64 - 2, position=2)
    writer.finish()
    assert table.scan()[0].tolist() == [1]


def test_a_barrier_says_whom_it_waits_for(create):
    with pytest.raises(pagepool.Retry, match="writers: 0, 2"):
        create(3).writer(1).barrier(1, timeout=0.01)


def test_pieces_add_up_to_their_share(create):
    table = create()
    writer = table.writer(0)
    writer.add(numpy.arange(3_000_000), position=1)
    writer.finish()
    pieces = [keys for keys, _ in table.scan_pieces(2, 3)]
    assert max(map(len, pieces)) * 16 <= 9 << 20
    assert numpy.array_equal(numpy.sort(numpy.concatenate(pieces)), numpy.sort(table.scan(2, 3)[0]))


def test_a_pickled_table_is_of_the_same_input_or_refused(create, pool):
    with create() as table:
        unnamed = pagepool.HashTable.open_any(table.name, config=pool.config)
        pickles = [pickle.dumps(handle) for handle in (table, unnamed)]
        pickle.loads(pickles[0]).writer(0).finish()
        with pytest.raises(pagepool.Invalid, match="takes no writer"):
            pickle.loads(pickles[1]).writer(0)
        table.drop()
    with pytest.raises(pagepool.Invalid, match="closed"):
        table.count_keys()
    pool.run("region", "create", table.name, "--size", "4KiB")
    pagepool.HashTable.create(table.name, input="others", writers=1, config=pool.config)
    for pickled in pickles:
        with pytest.raises(pagepool.Exists, match="others"):
            pickle.loads(pickled).count_keys()


def add_one(region):
    return region.fetch_add(0, 0, 1)


def test_a_pickled_region_is_the_same_one_or_refused(pool):
    with pagepool.Client(pool.config, timeout=60) as client:
        region = client.create_region("pickled", 1)
        with multiprocessing.get_context("spawn").Pool(2) as workers:
            assert sorted(workers.map(add_one, [region] * 4)) == [0, 1, 2, 3]
        pickled = pickle.dumps(region)
        client.drop_region("pickled")
        client.create_region("pickled", 1)
        with pytest.raises(pagepool.NoRegion, match="made again"):
            add_one(pickle.loads(pickled))
    with pagepool.Client(pool.config, name="task") as client, pytest.raises(pagepool.Invalid, match="fence"):
        pickle.dumps(client.open_region("pickled"))


def test_a_region_ends_with_its_block_and_leaves_its_client_and_pages(pool):
    with pagepool.Client(pool.config, timeout=60) as client:
        with client.create_region("block", 1) as region:
            add_one(region)
        for use in (add_one, pickle.dumps, pagepool.Region.seal):
            with pytest.raises(pagepool.Invalid, match="region is closed"):
                use(region)
        assert add_one(client.open_region("block")) == 1


def test_floats_come_back_as_floats_to_every_handle(create, pool):
    table = create(dtype=float, counts=False)
    with table.writer(0) as writer:
        writer.insert([1, 2], [0.5, 7], position=1)
        writer.insert([2], numpy.array([-2.25], "f4"), position=2)
        with pytest.raises(pagepool.Invalid, match="takes insert"):
            writer.add([1], position=3)
        writer.finish()
    other = pagepool.HashTable.open_any(table.name, config=pool.config)
    assert other.look_up([1, 2, 3]).tolist() == [0.5, -2.25, 0]
    assert other.scan()[1].dtype == float and other.fields == []
    with pytest.raises(pagepool.Exists, match="f64"):
        create(dtype="i8", counts=False)


def test_rows_of_floats_are_summed(create):
    table = create(dtype="2f4")
    with table.writer(0) as writer:
        writer.add([1, 1, 2], [[0.5, 1], [0.25, -3], [4, 4]], position=1)
        writer.add([2], position=2)
    assert table.look_up_stored([1, 2]).tolist() == [[0.75, -2], [5, 5]]
    assert table.scan_stored()[1].shape == (2, 2)


def test_floats_are_retained_by_their_value(create):
    table = create(dtype="f4")
    with table.writer(0) as writer:
        writer.add([1, 2], [-0.5, 0.5], position=1)
        writer.retain(at_least=0, position=2)
    assert table.scan_stored()[0].tolist() == [2]


def test_no_number_is_cut_to_an_integer(create, pool, request):
    table = create(fields=[("errors", "f8", "last"), ("count", "u4", "add")])
    writer, half = table.writer(0), numpy.array(2.5)
    writer.update([1, 2, 3], {"errors": [0.2, 0.8, 0.95]}, position=1)
    with pagepool.Client(pool.config) as client:
        region = client.open_region(request.node.name)
        for call in (lambda: writer.update([half], {"count": 1}, position=2),
                     lambda: writer.update([1], {"count": [half]}, position=2),
                     lambda: writer.erase([1], position=half), lambda: writer.barrier(half),
                     lambda: client.create_region("half", half), lambda: client.limit_cache(half),
                     lambda: pagepool.Client(pool.config, max_in_flight=half),
                     lambda: region.set_expiry(numpy.timedelta64(3, "M"))):
            with pytest.raises(pagepool.Invalid):
                call()
    writer.retain("errors", at_most=numpy.array(0.9), position=2)
    writer.finish()
    assert sorted(table.scan()[0]) == [1, 2]


def test_a_drop_after_the_last_barrier_lets_the_waiters_see_it(create):
    table = create(2)
    with ThreadPoolExecutor(1) as threads:
        waiter = threads.submit(lambda: table.writer(1).barrier(1))
        time.sleep(0.5)  # Its polls are now far apart.
        table.writer(0).barrier(1)
        table.drop()
        waiter.result()


def test_no_tally_empties_the_slot_of_key_zero(pool, request):
    with pagepool.Client(pool.config, timeout=60) as client:
        region = client.create_region(request.node.name, 1)
        region.tally(0, 0, 4, 0)
        region.tally(0, 0, 4, 77, 100)
        with pytest.raises(pagepool.Invalid, match="key 0"):
            region.tally(0, 0, 4, 0, -1)
        assert [region.tally(0, 0, 4, 77, -1), region.tally(0, 0, 4, 0)] == [100, 1]


def test_copies_are_fenced_with_their_job_whatever_their_environment(pool, monkeypatch):
    monkeypatch.setenv("PAGEPOOL_JOB", "copied")
    with pagepool.Client(pool.config, timeout=60) as client:
        region = client.create_region("fenced-job", 1)
        table = pagepool.HashTable.create("fenced-copy", input="keys", writers=1, config=pool.config)
    monkeypatch.setenv("PAGEPOOL_JOB", "another")
    early = [pickle.loads(pickle.dumps(handle)) for handle in (region, table)]
    assert add_one(early[0]) == 0 and early[1].count_keys_stored() == 0
    pool.run("fence", "--job", "copied")
    late = [pickle.loads(pickle.dumps(handle)) for handle in (region, table)]
    for copied_region, copied_table in (early, late, pickle.loads(pickle.dumps(early))):
        with pytest.raises(pagepool.Fenced):
            add_one(copied_region)
        with pytest.raises(pagepool.Fenced):
            copied_table.writer(0)


def test_a_copy_has_the_size_that_the_region_has_grown_to(pool):
    with pagepool.Client(pool.config, timeout=60) as client:
        region = client.create_region("grown-copy", 1)
        pickle.loads(pickle.dumps(region)).grow(3)
        assert pickle.loads(pickle.dumps(region)).pages == 3


def test_a_process_pool_is_told_of_a_copy_that_cannot_be_opened(create, pool):
    spawning = multiprocessing.get_context("spawn")
    with pagepool.Client(pool.config, timeout=60) as client, spawning.Pool(1) as workers:
        region, table = client.create_region("gone", 1), create()
        client.drop_region("gone")
        table.drop()
        pool.run("region", "create", table.name, "--size", "4KiB")
        create()
        for call, handle in ((add_one, region), (pagepool.HashTable.drop, table)):
            with pytest.raises(pagepool.NoRegion):
                workers.apply_async(call, (handle,)).get(120)
