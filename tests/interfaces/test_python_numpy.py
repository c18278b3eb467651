"""What NumPy users pass does what they mean, or is refused with the cause."""

import array
import collections
import ctypes
import itertools
import pickle

import numpy
import pytest
from numpy import ma
from numpy.lib.recfunctions import repack_fields
from numpy.lib.stride_tricks import as_strided

import pagepool

PAGES = 8
MASK = numpy.arange(PAGES) >= 6
WORDS = numpy.arange(1, 2 * 512 + 1, dtype="u8").reshape(2, 512)


class Column:
    """As in pandas, it converts to an array, and iterating over it need not give its values."""

    def __init__(self, values):
        self.values = numpy.asarray(values)

    def __array__(self, *_, **__):
        return self.values

    def __iter__(self):
        return iter(range(2))

    def keys(self):
        return range(2)


class Described:
    def __init__(self, values):
        self.values = numpy.asarray(values)
        self.__array_interface__ = self.values.__array_interface__


@pytest.fixture(scope="module")
def client(pool):
    with pagepool.Client(pool.config, timeout=30) as connected:
        yield connected


@pytest.fixture
def region(client, names=itertools.count()):
    return client.create_region(f"numpy-{next(names)}", PAGES)


def contents(region):
    words = numpy.empty((PAGES, 512), "u8")
    region.read_many(range(PAGES), words)
    return words


@pytest.mark.parametrize("pages", [
    MASK, MASK.tolist(), list(MASK), numpy.repeat(MASK, 2)[::2], ma.array(MASK), Column(MASK),
    *(numpy.array([6, 7], dtype) for dtype in ("u1", "i1", "i2", ">u8", ">i2", object)),
    numpy.array([7, 6])[::-1], numpy.array([(0, 6), (0, 7)], "u1,i8")["f1"], ma.array([6, 7], mask=[0, 0]),
    Column([6, 7]), Described([6, 7]), range(6, 8), (6, 7), iter([6, 7]), {6: 0, 7: 0}.keys(),
    array.array("I", [6, 7]), (ctypes.c_uint64 * 2)(6, 7), [numpy.array(6), numpy.uint8(7)],
])
def test_each_way_to_name_pages_6_and_7(region, pages):
    assert region.fetch_add_many(pages, 0, [1, 2]) == [0, 0]
    assert contents(region)[:, 0].tolist() == [0, 0, 0, 0, 0, 0, 1, 2]


@pytest.mark.parametrize("addends, sums", [
    (numpy.array(3), [3, 3]), (numpy.int8(-1), [2**64 - 1] * 2), (numpy.broadcast_to(3, 2), [3, 3]),
    (numpy.array([True, False]), [1, 0]), (numpy.True_, [1, 1]), (Column([4, 5]), [4, 5]),
    (numpy.array([2**64 - 1, 1], object), [2**64 - 1, 1]), ({0: 4, 1: 5}.values(), [4, 5]),
])
def test_each_way_to_give_values(region, addends, sums):
    region.fetch_add_many([0, 1], numpy.array(8), addends)
    assert contents(region)[:2, 1].tolist() == sums


def test_an_empty_selection_does_nothing(region):
    for pages in (numpy.zeros(PAGES, bool), numpy.array([]), []):
        assert region.fetch_add_many(pages, 0, 1) == []
        assert region.write_many(pages, WORDS[:0]) == []
    assert not contents(region).any()


@pytest.mark.parametrize("lay_out", [
    numpy.asfortranarray, lambda words: numpy.repeat(words, 2, axis=1)[:, ::2],
    lambda words: words[::-1].copy()[::-1], lambda words: numpy.repeat(words.ravel(), 2)[::2], ma.array,
    lambda words: words.view([("mask", "u8")]).view(numpy.recarray),
])
def test_rows_are_pages_however_they_lie_in_memory(region, lay_out):
    region.write_many(MASK, lay_out(WORDS))
    assert (contents(region)[MASK] == WORDS).all()
    into = lay_out(numpy.zeros_like(WORDS))
    region.read_many(MASK, into)
    assert into.tobytes() == WORDS.tobytes()


def test_data_keeps_its_bytes(region):
    region.write_many([0, 1], WORDS.astype(">u8"))
    region.write_many([2, 3], numpy.broadcast_to(WORDS[0], (2, 512)))
    assert (contents(region)[:2].view(">u8") == WORDS).all()
    assert (contents(region)[2:4] == WORDS[0]).all()


def test_swaps_take_columns_and_broadcast_values(region):
    table = numpy.array([[5, 9], [6, 9]], "u8")
    stored = region.compare_swap_many([0, 0], 0, numpy.zeros(2), table[:, 0], found=table[:, 1])
    assert stored == [True, False]
    assert table.tolist() == [[5, 0], [6, 5]]
    fives = numpy.broadcast_to(numpy.uint64(5), 2)
    assert region.compare_swap_many([0, 1], 0, fives, table[:, 1]) == [True, False]


@pytest.mark.parametrize("numbers, cause", [
    (ma.array([0, 8], mask=[1, 0]), "masked"), (ma.array(0, mask=True), "masked"),
    ([ma.array(0, mask=True), 8], "masked"), (ma.array(MASK, mask=MASK), "masked"),
    (numpy.array([0.0, 8.0]), "whole numbers"), (numpy.array([0, None]), "whole numbers"),
    (numpy.array([0, 8], "m8[s]"), "whole numbers"), ("08", "whole numbers"),
    (numpy.nonzero(MASK), "whole numbers"), (numpy.argwhere(MASK), "1 dimension, not 2"),
    (Column([[0, 8], [0, 8]]), "1 dimension, not 2"), (MASK.reshape(2, 4), "1 dimension, not 2"),
    ({0, 8}, "no order"), (collections.Counter([0, 8]), "mapping"),
    (b"\0\x08", "bytes"), (bytearray(2), "bytes"), (memoryview(b"\0\x08"), "bytes"),
])
def test_what_is_no_sequence_of_numbers_is_refused_in_every_place(region, numbers, cause):
    for arguments in ((numbers, 0, 1), ([0, 1], numbers, 1), ([0, 1], 0, numbers)):
        with pytest.raises(pagepool.Invalid, match=cause):
            region.fetch_add_many(*arguments)
    assert not contents(region).any()


@pytest.mark.parametrize("call, cause", [
    (lambda r: r.fetch_add_many(MASK[4:], 0, 1), "each of the region's 8 pages, not 4"),
    (lambda r: r.fetch_add_many(MASK, 0, numpy.ones(PAGES, int)), "one value for each"),
    (lambda r: r.fetch_add_many([True, 3], 0, 1), "boolean"),
    (lambda r: r.fetch_add(True, 0, 1), "boolean"),
    (lambda r: r.fetch_add(numpy.True_, 0, 1), "boolean"),
    (lambda r: r.fetch_add_many([0, 1], numpy.zeros(2, bool), 1), "boolean"),
    (lambda r: r.write_if(0, WORDS[0], False), "boolean"),
    (lambda r: r.fetch_add_many(numpy.array([0, -1]), 0, 1), "from 0, not"),
    (lambda r: r.fetch_add_many(numpy.array(3), 0, 1), "sequence of pages"),
    (lambda r: r.fetch_add_many([0], 0, itertools.repeat(1)), "one value for each"),
    (lambda r: r.write_many([0, 1], ma.masked_equal(WORDS, 7)), "masked"),
    (lambda r: r.write(0, ma.masked_all(256, "u8,u8")), "masked"),
    (lambda r: r.read(0, ma.masked_all(512)), "masked"),
    (lambda r: r.write_many([0, 1, 2], numpy.ones((3, 512), "u8").T), r"shape is \(512, 3\)"),
    (lambda r: r.write_many([0, 1], WORDS.T), r"shape is \(512, 2\)"),
    (lambda r: r.write(0, Column(WORDS[0])), "bytes-like"),
    (lambda r: r.write_range(0, 0, records("u8 u8 O")[["a", "b"]][0]), "repack_fields"),
    (lambda r: r.write(0, [1] * 4096), "bytes-like"),
    (lambda r: r.read(0, numpy.broadcast_to(0, 512)), "read-only"),
    (lambda r: r.read(0, numpy.lib.stride_tricks.as_strided(numpy.zeros(1), (512,), (0,))), "broadcast view"),
    (lambda r: r.write_range_many([0, 1], 0, numpy.uint64(5)), "a row or an item for each"),
    (lambda r: r.write_range_many([0, 1], 0, numpy.array([5])), "a row or an item for each"),
    (lambda r: r.compare_swap_many(range(4), 0, numpy.zeros((2, 4), int), WORDS[:, :4]), r"is \(2, 4\)"),
    (lambda r: r.compare_swap(0, 0, numpy.uint64(0), numpy.float64(1)), "same dtype"),
    (lambda r: r.compare_swap(0, 0, numpy.float64(1), numpy.uint64(2)), "same dtype"),
])
def test_what_could_be_misread_is_refused_and_changes_nothing(region, call, cause):
    with pytest.raises(pagepool.Invalid, match=cause):
        call(region)
    assert not contents(region).any()


def records(fields, align=False):
    return numpy.zeros(1, numpy.dtype(list(zip("abc", fields.split())), align=align))


@pytest.mark.parametrize("some_fields", [
    records("u8 u8 u8")[["a", "b"]], records("u8 u8 u8")[["b", "c"]], records("u8 u8 u8")[["c", "a"]],
    records("u8 u8 O")[["a", "b"]], records("M8[s] u8")[["a"]],
    memoryview(records("u8 u8")[["a"]]), records("u8 u8")[["a"]].view(numpy.recarray),
    numpy.zeros(1, [("inner", records("u8 u8")[["a"]].dtype, 2)]),
    pickle.PickleBuffer(records("u8 u8")[["a"]]),
    # What these leave out lies where alignment would leave a gap.
    records("u4 u4 u8")[["a", "c"]], records("u4 u4 u8", align=True)[["a", "c"]],
    records("g O", align=True)[["a"]], numpy.zeros(16, "u1").view("u4,u4,u8")[["f0", "f2"]],
    numpy.zeros(1, [("n", "u8"), ("inner", records("u8 u4 u4", align=True).dtype)])["inner"][["a", "b"]],
    as_strided(records("u4 u4 u8", align=True)[["a", "c"]]),
], ids=itertools.count())
def test_a_view_of_some_fields_is_refused(region, some_fields):
    for call in (region.read_range_many, region.write_range_many):
        with pytest.raises(pagepool.Invalid, match="repack_fields"):
            call([0], 0, some_fields)


@pytest.mark.parametrize("whole", [
    records("u1 u8 u2"), records("u1 u8 u2", align=True), records("u1 M8[s]", align=True),
    records("u8 u8")[["b", "a"]], records("u8 u8")["b"], repack_fields(records("u8 u8 u8")[["a", "c"]]),
    numpy.zeros(1, numpy.dtype([("n", "u1"), ("inner", "u8,u1", 2)], align=True)),
    numpy.zeros(1, numpy.dtype([("n", "u1"), ("m", "u8")], align=True)).view(numpy.recarray),
], ids=itertools.count())
def test_whole_records_are_taken_with_their_alignment(region, whole):
    region.write_range(0, 0, bytes(range(1, 65)))
    region.read_range(0, 0, whole)
    assert whole.view(f"V{whole.itemsize}").tobytes() == bytes(range(1, 1 + whole.nbytes))


def test_a_view_of_some_fields_over_plain_bytes_is_refused(region):
    whole = numpy.zeros(16, "u1").view(numpy.dtype("u8,u4,u4", align=True))
    with pytest.raises(pagepool.Invalid, match="repack_fields"):
        region.read_range(0, 0, whole[["f0", "f1"]])


@pytest.mark.parametrize("wrap", [
    memoryview, pickle.PickleBuffer, as_strided, lambda array: array.data[:].cast("B"),
    lambda array: numpy.asarray(memoryview(array))])
def test_a_wrapper_hides_no_temporary_copy(region, wrap):
    out = numpy.zeros((3, 4096), "u1")
    with pytest.raises(pagepool.Invalid, match="temporary"):
        region.read_many([0, 1], wrap(out[[0, 2]]))
    region.read_many([0, 1], wrap(out[:2]))
    named = memoryview(out[[0, 2]])
    region.read_many([0, 1], named[:])


@pytest.mark.parametrize("out", [bytearray(8192), array.array("B", bytes(8192))], ids=["bytes", "array"])
def test_a_slice_that_is_a_copy_is_refused_but_not_a_new_buffer(region, out):
    pages = [0, 1]
    for call in (lambda: region.read(0, out[4096:]),
                 lambda: region.read(into=out[:4096], page=pages[0] + 1, timeout=float(9)),
                 lambda: region.read_many(pages, out[:], timeout=9),
                 lambda: region.compare_swap(0, 0, bytes(8), bytes(8), found=out[:8])):
        with pytest.raises(pagepool.Invalid, match="memoryview"):
            call()
    region.read(0, memoryview(out)[4096:])
    region.read_many(pages[:1], bytearray(4096))
    region.read_many(into=bytearray(4096), pages=pages[:1])
    region.compare_swap(0, 0, out[:8], out[:8], found=bytearray(8))


def test_a_read_into_a_temporary_copy_is_refused(region):
    out = numpy.zeros((3, 4096), "u1")
    for rows in ([0, 2], numpy.arange(3) < 2):
        with pytest.raises(pagepool.Invalid, match="temporary"):
            region.read_many([0, 1], out[rows])
    region.read_many([0, 1], out[:2])
    region.read_many([0, 1, 2], out)
