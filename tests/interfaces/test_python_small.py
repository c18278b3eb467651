"""Operations on part of a page, from Python."""

import numpy
import pytest

import pagepool


@pytest.fixture
def region(pool):
    with pagepool.Client(pool.config, timeout=30) as client:
        yield client.create_region(f"small-{client.id}", 8)


@pytest.mark.parametrize("convert", [
    list, numpy.array, lambda values: numpy.array(values, dtype=">i4"),
    lambda values: numpy.repeat(numpy.array(values, dtype="i4"), 2)[::2]])
def test_words_from_lists_and_arrays(region, convert):
    pages, offsets = convert([1, 1, 2]), convert([8, 8, 16])
    assert region.fetch_add_many(pages, offsets, convert([5, -1, 3])) == [0, 5, 0]
    assert region.fetch_or_many(pages, offsets, convert([1, 2, 4])) == [4, 5, 3]
    assert region.fetch_min_many(pages, offsets, 6) == [7, 6, 7]
    assert region.fetch_max_many(pages, 8, numpy.uint64(2**63)) == [6, 2**63, 0]
    assert region.fetch_min(2, 16, 1) == 6
    assert region.fetch_or(2, 16, 2) == 1
    assert region.fetch_max(2, 16, 9) == 3


def test_tallies(region):
    keys = numpy.array([2**63, 5, 2**63, 6], dtype="u8")
    assert region.tally_many([3, 3, 3, 3], 16, 2, keys) == [0, 0, 1, None]
    assert region.tally(3, 16, 2, 5, -1) == 1
    assert region.tally(3, 16, 3, 6, 4) == 0
    slots = numpy.empty((3, 2), dtype="u8")
    assert region.read_range(3, 16, slots) == 5
    assert slots.tolist() == [[2**63, 2], [5, 0], [6, 4]]
    for offset, count in ((0, 0), (0, 257), (4, 1), (0, 2**60)):
        with pytest.raises(pagepool.Invalid):
            region.tally(3, offset, count, 1)
    with pytest.raises(pagepool.Invalid):
        region.tally_many([3, 3], 0, 1, [1])


def test_ranges_and_swaps(region):
    assert region.write_range_many([0, 0], [4093, 1], b"abcdef") == [1, 2]
    assert region.write_range(1, 4095, b"z") == 1
    parts = bytearray(6)
    assert region.read_range_many([0, 0, 1], [4094, 0, 4094], parts) == [2, 2, 1]
    assert parts == b"bc\0d\0z"

    records = numpy.array([[1, 2], [3, 4], [5, 6]], dtype="u8")
    found = numpy.empty_like(records)
    assert region.compare_swap_many(
        [2, 2, 2], [0, 0, 16], numpy.zeros_like(records), records,
        found=found) == [True, False, True]
    assert found.tolist() == [[0, 0], [1, 2], [0, 0]]
    assert region.compare_swap(2, 8, records[0, 1:], b"12345678")
    assert not region.compare_swap(2, 8, records[0, 1:], bytes(8))
    assert region.read_range(2, 7, parts) == 3
    assert parts == b"\x0012345"
    assert region.compare_swap_many([], [], b"", b"") == []


@pytest.mark.parametrize("call", [
    lambda region: region.fetch_add_many([0, 0], [0], 1),
    lambda region: region.fetch_add_many([0], 0, [1, 2]),
    lambda region: region.fetch_add_many([0], 0, numpy.array([1.5])),
    lambda region: region.fetch_add_many([0], numpy.array([2**32]), 1),
    lambda region: region.fetch_min_many([0], 0, numpy.array([-1])),
    lambda region: region.fetch_or(0, 4, 1),
    lambda region: region.write_range(0, 4095, b"ab"),
    lambda region: region.write_range(0, 0, b""),
    lambda region: region.write_range(0, 0, bytes(4097)),
    lambda region: region.write_range_many([0, 0], 0, b"abc"),
    lambda region: region.read_range(0, 0, b"read only"),
    lambda region: region.compare_swap(0, 0, bytes(4), bytes(4)),
    lambda region: region.compare_swap(0, 0, bytes(8), bytes(16)),
    lambda region: region.compare_swap(0, 0, bytes(8), bytes(8), found=bytearray(7)),
])
def test_what_does_not_fit_is_invalid_and_changes_nothing(region, call):
    with pytest.raises(pagepool.Invalid):
        call(region)
    assert region.read_range(0, 0, bytearray(1)) == 0


def test_bytes_across_pages_of_a_region_that_has_grown(region):
    data, found = numpy.arange(2000, dtype="u8"), numpy.zeros(4000, "u8")
    with pytest.raises(pagepool.OutOfRange) as refusal:
        region.write_bytes(30_001, data.copy())
    region.grow(16)
    assert region.pages == 16
    refusal.value.retry()
    region.read_bytes(30_001, found[::2])
    assert (found[::2] == data).all()
