"""Hash tables. Their calls take and return NumPy arrays."""

from __future__ import annotations

import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from importlib import import_module
from mmap import mmap
from typing import Any
from weakref import WeakValueDictionary

from . import _native
from ._client import _encoded, _microseconds
from ._errors import Conflict, Error, Invalid, NoRegion

_INTEGER_SIZES = (1, 2, 4, 8)

_latest_writers: WeakValueDictionary[object, Writer] = WeakValueDictionary()


@cache
def _numpy() -> Any:
    """The rest of the package works without it."""
    return import_module("numpy")


def _is_child() -> bool:
    """One of `multiprocessing` ends by _exit() or a signal, with no flush."""
    parent = getattr(sys.modules.get("multiprocessing"), "parent_process", None)
    return parent is not None and parent() is not None


def _dtype(size: int) -> str:
    return f"<u{size}" if size in _INTEGER_SIZES else f"V{size}"


def _number(value: int, bits: int, what: str) -> int:
    if not (hasattr(value, "__index__") and 0 <= int(value) < 2**bits):
        raise Invalid(f"{what} cannot be {value!r}")
    return int(value)


def _has_padding(dtype: Any) -> bool:
    record = dtype.base
    fields = [record[name] for name in record.names or ()]
    return (0 < sum(field.itemsize for field in fields) < record.itemsize
            or any(map(_has_padding, fields)))


def _is_reordered(dtype: Any) -> bool:
    fields = [dtype.base.fields[name] for name in dtype.base.names or ()]
    offsets = [field[1] for field in fields]
    return (offsets != sorted(offsets)
            or any(_is_reordered(field[0]) for field in fields))


def _is_big_endian(dtype: Any) -> bool:
    """NumPy's `isnative` overlooks a field that is an array."""
    item = dtype.base
    return (item.byteorder == ">"
            or any(_is_big_endian(item[name]) for name in item.names or ()))


def _items(given: Any, size: int, what: str) -> Any:
    """An array with `size` bytes for each item or row of `given`."""
    numpy = _numpy()
    if isinstance(given, (list, tuple, range)):
        # NumPy would make floats of large integers beside small ones.
        items = [item if isinstance(item, bytes) and len(item) == size
                 else _number(item, 8 * size, what).to_bytes(size, "little")
                 for item in given]
        return numpy.ndarray(len(items), _dtype(size), b"".join(items))
    if (isinstance(given, (bytes, bytearray, memoryview, mmap))
            and memoryview(given).strides == (1,)):
        raise Invalid(f"bytes do not say how wide {what} is: "
                      "give numpy.frombuffer() of them")
    array = numpy.asanyarray(given)
    kind = array.dtype.kind
    if kind not in {"a key": "iuSV", "an amount": "iu"}.get(what, kind):
        raise Invalid(f"{what} cannot have the dtype {array.dtype}")
    if what == "a key" and _has_padding(array.dtype):
        raise Invalid("a key cannot have padding, whose stray bytes would "
                      "make it many keys: fill the gaps with fields of zeros")
    if array.dtype.hasobject:
        raise Invalid(f"{what} cannot have a field of objects, "
                      "which holds only their addresses")
    if _is_reordered(array.dtype):
        raise Invalid(f"the fields of {what} lie in another order than they "
                      "are named in: convert it with astype() to a dtype "
                      "made from a list of fields")
    if what == "an amount" and array.ndim != 1:
        raise Invalid("an array of amounts must have 1 dimension")
    if array.ndim == 1 and kind in "iu" and size in _INTEGER_SIZES:
        if array.size and (array.itemsize != size or what == "an amount"):
            for extreme in (array.min(), array.max()):
                _number(extreme, 8 * size, what)
        if array.itemsize != size:
            return array.astype(_dtype(size))
        if _is_big_endian(array.dtype) and (kind == "u" or what != "a value"):
            return array.astype(_dtype(size))
    if array.ndim == 0 or array.nbytes != len(array) * size:
        raise Invalid(f"{what} has {size} bytes, unlike the rows of an array "
                      f"of {array.dtype} with the shape {array.shape}")
    # Its reader needs view(), and no order would suit every dtype given there.
    if _is_big_endian(array.dtype):
        raise Invalid(f"{what} cannot be big-endian, as {array.dtype} is: "
                      "convert it with astype(dtype.newbyteorder('<'))")
    return array


class HashTable:
    """Maps keys of one size to counts, or to values of one size.

    Many tasks fill it at once. It is exact when they die, and grows as it
    fills. Any thread may use it, but a child process must open its own.

    An array has an item or a row for each key or value. Integers of another
    size are converted if they fit. What comes back is unsigned integers, or
    for other sizes raw items, which view() turns into any dtype.
    """

    def __init__(
        self, table: _native.HashTable, name: str,
        config: str | os.PathLike[str],
    ) -> None:
        self._table = table
        self._place = name, os.fspath(config) or os.getenv("PAGEPOOL_CONFIG")
        self.key_size = table.shape().key_size
        self.value_size = table.shape().value_size

    @classmethod
    def create(
        cls, name: str, *, key_size: int = 8, value_size: int = 8,
        counts: bool = True, writers: int = 4096, neighbour_bits: int = 0,
        expected_keys: int = 0, config: str | os.PathLike[str] = "",
        timeout: float = 60,
    ) -> HashTable:
        """Makes the table, or joins it if another task has."""
        shape = _native.TableShape(
            _number(key_size, 32, "key_size"),
            _number(value_size, 32, "value_size"), counts,
            _number(writers, 32, "writers"),
            _number(neighbour_bits, 32, "neighbour_bits"),
            _number(expected_keys, 64, "expected_keys"))
        return cls(_native.HashTable.create(
            _encoded(name), shape, os.fsencode(config),
            _microseconds(timeout)), name, config)

    @classmethod
    def open(
        cls, name: str, *, config: str | os.PathLike[str] = "",
        timeout: float = 60,
    ) -> HashTable:
        """Raises NoRegion unless the table has been made."""
        return cls(_native.HashTable.open(
            _encoded(name), os.fsencode(config),
            _microseconds(timeout)), name, config)

    def writer(self, number: int, input: str | None = None) -> Writer:
        """Takes over the writer with this number, such as the task's rank.

        `input` names all that its positions depend on: the content of its
        files, say, and its share of them. Raises Exists if the number has had
        another. Without one, $PAGEPOOL_JOB stands for it.
        """
        if not isinstance(input, (str, type(None))):
            raise Invalid(f"an input's name must be a str, unlike {input!r}")
        number = _number(number, 32, "a writer's number")
        # In `writer = table.writer(0)`, the last is freed too late to flush.
        last = _latest_writers.get((self._place, number))
        if last and not last._has_failed:
            with suppress(Conflict, Invalid, NoRegion):
                last.flush()
        writer = Writer(self, self._table.writer(
            number, None if input is None else _encoded(input)))
        _latest_writers[self._place, number] = writer
        return writer

    def look_up(self, keys: Any) -> Any:
        """The value of each key, or zeros if it is missing."""
        return self._look_up(keys)[0]

    def contains(self, keys: Any) -> Any:
        """Whether each key is there."""
        return self._look_up(keys)[1]

    def scan(self, part: int = 1, parts: int = 1) -> tuple[Any, Any]:
        """The keys and the values of share `part`, from 1, of `parts`.

        Raises Conflict while any writer has taken keys and not flushed.
        """
        return self._scan(self._table.scan, part, parts)

    def scan_stored(self, part: int = 1, parts: int = 1) -> tuple[Any, Any]:
        """Like scan(), of only what is stored, whatever writers still hold."""
        return self._scan(self._table.scan_stored, part, parts)

    def seal(self) -> None:
        """Makes the table read-only for good, so that reads are cached.

        Raises Conflict while any writer has taken keys and not flushed. Tasks
        that call it together share the work.
        """
        self._table.seal()

    def limit_cache(self, size: int) -> None:
        """Sets the most bytes that it takes here once sealed, or 1 GiB."""
        self._table.limit_cache(_number(size, 64, "a cache's size"))

    def drop(self) -> None:
        """Discards the table for every task."""
        self._table.drop()

    def _scan(
        self, call: Callable[[int, int], tuple[Any, Any]], part: int,
        parts: int,
    ) -> tuple[Any, Any]:
        keys, values = call(
            _number(part, 32, "part"), _number(parts, 32, "parts"))
        found = _numpy().frombuffer(keys, _dtype(self.key_size))
        return found, _numpy().ndarray(
            len(found), _dtype(self.value_size), values)

    def _look_up(self, keys: Any) -> tuple[Any, Any]:
        keys = _items(keys, self.key_size, "a key")
        values = _numpy().empty(len(keys), _dtype(self.value_size))
        found = _numpy().empty(len(keys), bool)
        self._table.look_up(keys, values, found)
        return values, found


class Writer:
    """Puts one task's input in a table. A `with` block flushes at its end.

    Each call names the `position` in the input that it reaches, which must be
    above the last. Calls are gathered in batches, and a batch is stored
    together with its position, wholly or not at all. A child of
    `multiprocessing` gathers calls only inside a `with` block.
    """

    def __init__(self, table: HashTable, writer: _native.Writer) -> None:
        self._table = table
        self._writer = writer
        self._process = os.getpid()
        self._is_in_block = False
        # Its caller has been told that it could not store its keys.
        self._has_failed = False
        # Where a call began that must store its keys, and has not yet.
        self._resume_at: int | None = None

    def __enter__(self) -> Writer:
        self._is_in_block = True
        return self

    def __exit__(self, kind: object, error: object, trace: object) -> None:
        self._is_in_block = False
        if os.getpid() != self._process:
            return  # The keys are the parent's to store.
        if kind is KeyboardInterrupt:
            self._writer.abandon()
        elif (kind is None or _is_child()
              or (isinstance(error, SystemExit) and not error.code)):
            try:
                self.flush()
            except KeyboardInterrupt:
                self._writer.abandon()
                raise

    @property
    def position(self) -> int:
        """Where to go on from: at first, and after any exception."""
        taken = self._writer.position()
        return taken if self._resume_at is None else self._resume_at

    def add(self, keys: Any, amounts: Any = None, *, position: int) -> None:
        """Adds its amount, or else 1, to the count of each key."""
        keys = _items(keys, self._table.key_size, "a key")
        if amounts is None:
            return self._give(self._writer.add_ones, position, keys)
        amounts = _items(amounts, self._table.value_size, "an amount")
        self._give(self._writer.add, position, keys, amounts)

    def insert(self, keys: Any, values: Any = (), *, position: int) -> None:
        """Gives each key its value. Of two, the one stored later stays."""
        self._give(self._writer.insert, position,
                   _items(keys, self._table.key_size, "a key"),
                   _items(values, self._table.value_size, "a value"))

    def flush(self) -> None:
        """Returns once everything up to `position` is stored."""
        with self._noting_failure():
            self._writer.flush()
        self._resume_at = None

    @contextmanager
    def _noting_failure(self) -> Iterator[None]:
        try:
            yield
        except Error as error:
            self._has_failed |= not isinstance(error, Invalid)
            raise
        self._has_failed = False

    def _give(
        self, call: Callable[..., None], position: int, *arrays: Any,
    ) -> None:
        position = _number(position, 64, "a position")
        if self._resume_at is None and (self._is_in_block or not _is_child()):
            with self._noting_failure():
                return call(*arrays, position)
        taken = self._writer.position()
        if self._resume_at in (None, taken):
            self._resume_at = taken
            with self._noting_failure():
                call(*arrays, position)
        elif position != taken:
            raise Invalid(f"the call that reaches position {taken} may be "
                          "stored already: make that one again first")
        self.flush()
