"""Calls that fail, and what a program may then do. No check depends on which calls time out."""

import random
import signal
from collections import Counter
from contextlib import nullcontext
from functools import partial

import pytest

import pagepool

from .test_python import client, servers_stopped  # noqa: F401

PAGES = 4096


@pytest.fixture
def table(client):  # noqa: F811
    return client.create_region(f"table-{client.id}", PAGES)


def finish(pool, draw, call):
    """Makes the call anew only after an error that promises no effect. Stale errors are retried too."""
    errors = []
    while True:
        is_stormy = len(errors) < 4 and draw.random() < 0.6
        try:
            with servers_stopped(pool, [draw.choice(["s0", "s1", "s2"])]) if is_stormy else nullcontext():
                return (draw.choice(errors).retry if errors else call)(), len(errors)
        except pagepool.InDoubt as error:
            assert error.resolvable or not error.in_doubt
            errors.append(error)
        except (pagepool.Retry, pagepool.Unavailable):
            errors = []


def test_random_calls_and_retries_land_each_write_once_and_in_order(pool, table):
    counts = Counter()
    failures = 0
    for seed in range(60):
        draw = random.Random(seed)
        pages = draw.choices(range(0, PAGES, 256), k=draw.randint(1, 30))
        timeout = draw.choice([0.002, 0.01])
        if draw.random() < 0.5:
            before, failed = finish(pool, draw, partial(table.fetch_add_many, pages, 0, 1, timeout=timeout))
            for page, found in zip(pages, before):
                assert found == counts[page], seed
                counts[page] += 1
        else:
            wins = [draw.random() < 0.5 for _ in pages]
            expected, desired = bytearray(), bytearray()
            for page, will_win in zip(pages, wins):
                expected += (counts[page] if will_win else 2**63).to_bytes(8, "little")
                counts[page] += will_win
                desired += counts[page].to_bytes(8, "little")
            stored, failed = finish(
                pool, draw, partial(table.compare_swap_many, pages, 0, expected, desired, timeout=timeout))
            assert stored == wins, seed
        failures += failed
    assert table.read_range_many(list(counts), 0, bytearray(len(counts))) == list(counts.values())
    assert failures > 0


def test_a_batch_that_partly_landed_does_not_promise_no_effect(pool, table):
    places = {page: pool.run("locate", table.name, str(page)) for page in range(0, PAGES, 128)}
    near, far = next((near, far) for near in places for far in places
                     if places[far]["primary"] not in (places[near]["primary"], places[near]["backup"]))
    with servers_stopped(pool, [places[far]["primary"]]):
        late = pagepool.Client(pool.config, timeout=30)  # It has no link on which to leave a doubt.
        region = late.open_region(table.name)
        region.fetch_add(near, 0, 0)
        with pytest.raises(pagepool.Unavailable):
            region.fetch_add(far, 0, 1, timeout=0.1)
        with pytest.raises(pagepool.InDoubt) as raised:
            region.fetch_add_many([near, far], 0, 1, timeout=0.5)
        error = raised.value
        while error.statuses[0] != "ok":
            with pytest.raises(pagepool.InDoubt) as raised:
                error.retry()
            error = raised.value
    assert isinstance(error, pagepool.Unfinished) and not error.in_doubt
    with late:
        assert finish(pool, random.Random(0), error.retry)[0] == [0, 0]
    assert table.fetch_add_many([near, far], 0, 0) == [1, 1]


def test_retry_never_puts_old_bytes_over_newer_ones(pool, table):
    with servers_stopped(pool, [pool.run("locate", table.name, "0")["primary"]]):
        late = pagepool.Client(pool.config, timeout=30)  # It has no link on which to leave a doubt.
        region = late.open_region(table.name)
        with pytest.raises(pagepool.Unavailable) as raised:
            region.write_range_many([0, 0], [0, 8], b"oldwordsoldwords", timeout=0.1)
    with late:
        region.write_range(0, 8, b"NEWWORDS")
        for _ in range(2):
            with pytest.raises(pagepool.Ambiguous, match="access 1 .* written the same bytes") as refused:
                raised.value.retry()
            assert list(refused.value.statuses) == ["ok", "ambiguous"] and not refused.value.in_doubt
    found = bytearray(16)
    table.read_range(0, 0, found)
    assert found == b"oldwordsNEWWORDS"


def test_one_stall_leaves_no_more_doubts_than_retry_can_settle(pool, client):  # noqa: F811
    pages = range(3 * PAGES)
    name = client.create_region(f"wide-{client.id}", len(pages)).name
    with pagepool.Client(pool.config, timeout=30, max_in_flight=len(pages)) as wide:
        region = wide.open_region(name)
        for _ in range(20):  # Servers let a client have more under way as it shows the need.
            region.fetch_add_many(pages, 0, 0)
        with servers_stopped(pool), pytest.raises(pagepool.InDoubt) as raised:
            region.fetch_add_many(pages, 0, 1, timeout=1)
        assert raised.value.statuses.count("in_doubt") <= 4096
        assert finish(pool, random.Random(0), raised.value.retry)[0] == [0] * len(pages)
        assert region.fetch_add_many(pages, 0, 0) == [1] * len(pages)


def test_a_handlers_own_failure_is_not_taken_for_the_calls(pool, table):
    def fail(*_):
        table.read(1, bytearray(pagepool.PAGE_SIZE), timeout=0.01)

    before = signal.signal(signal.SIGALRM, fail)
    try:
        with servers_stopped(pool), pytest.raises(RuntimeError) as raised:
            signal.setitimer(signal.ITIMER_REAL, 1)
            table.fetch_add_many(range(100), 0, 1)
    finally:
        signal.signal(signal.SIGALRM, before)
    assert isinstance(raised.value.__context__, pagepool.Error)
    assert raised.value.__cause__.retry() == [0] * 100
