"""Hash tables. Their calls take and return NumPy arrays."""

from __future__ import annotations

import math
import os
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from mmap import mmap
from typing import Any, NamedTuple

from . import _fields, _native
from ._arrays import numpy as _numpy
from ._client import Client, _encoded, _microseconds, _pinned
from ._errors import Exists, Invalid, NoRegion
from ._numbers import integer_or_none, whole_number

_INTEGER_SIZES = (1, 2, 4, 8)
_PIECE_BYTES = 8 << 20
#: A table that has only a dtype stores that as a field of this name.
_SOLE_FIELD = "value_"


def _input(name: str) -> bytes:
    if not isinstance(name, str):
        raise Invalid(f"an input's name must be a str, unlike {name!r}")
    return _encoded(name)


def _dtype(size: int) -> str:
    return f"<u{size}" if size in _INTEGER_SIZES else f"V{size}"


def _has_padding(dtype: Any) -> bool:
    record = dtype.base
    fields = [record[name] for name in record.names or ()]
    return (0 < sum(field.itemsize for field in fields) < record.itemsize
            or record.char in "gG"  # A long double has unused bytes.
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
                 else whole_number(item, 8 * size, what).to_bytes(size, "little")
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
                whole_number(extreme, 8 * size, what)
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


def _bound(value: float) -> int | float:
    """An int stays one, since a float would round it."""
    if not hasattr(value, "__float__"):
        raise Invalid(f"a bound must be a number, unlike {value!r}")
    whole = integer_or_none(value)
    return float(value) if whole is None else whole


class _Options(NamedTuple):
    """What it takes to open a table again, with a client of its own."""
    name: str
    #: The pool's file and a timeout, unless its client has a name.
    way: tuple[bytes, int] | None


def _way(
    name: str, client: Client | None, config: str | os.PathLike[str],
    timeout: float | None,
) -> tuple[tuple[bytes, int, None] | _native.Client, _Options]:
    if client is None:
        way = _pinned(config), _microseconds(60 if timeout is None else timeout)
        return (*way, None), _Options(name, way)
    if not isinstance(client, Client):
        raise Invalid(f"`client` must be a Client, unlike {client!r}")
    if config or timeout is not None:
        raise Invalid("a table has the config and the timeout of its `client`")
    connection, descent = client._connection(), client._descent
    return connection, _Options(
        name, (descent.config, descent.timeout_us) if descent else None)


class HashTable:
    """Maps keys of one size to counts, records, or values of one size.

    Many tasks fill it at once. It is exact when they die, and grows as it
    fills. Any thread may use it, but a child process must open its own, as a
    pickled copy does at its first call. A `with` block closes it.

    It holds one input, of which each of its writers has a share. It is whole
    once they have all finished. Until then look_up(), contains(), scan() and
    seal() raise Conflict.

    An array has an item or a row for each key or value. Integers of another
    size are converted if they fit. What comes back has the table's `dtype`:
    the one that it was made with, or records if it has fields. Otherwise it is
    unsigned integers, or for other sizes raw items, which view() converts.
    """

    def __init__(
        self, table: _native.HashTable, options: _Options, may_write: bool,
    ) -> None:
        self._open: _native.HashTable | None = table
        self._options = options
        self._ancestry = table.ancestry()
        self._region_id = table.region_id()
        self._may_write = may_write
        self.name = options.name
        self.input = table.input()
        self.key_size = table.shape().key_size
        self.value_size = table.shape().value_size
        self.writers = table.shape().writers
        self._fields = table.fields()
        fields = _fields.described(self._fields)
        is_plain = [field[0] for field in fields] == [_SOLE_FIELD]
        self._sole_rule = fields[0][2] if is_plain else ""
        self.fields = [] if is_plain else fields

    def __enter__(self) -> HashTable:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __getstate__(self) -> dict[str, Any]:
        if self._options.way is None:
            raise Invalid("a table of a client that has a name cannot be "
                          "pickled, since a takeover would not fence its copy")
        return {key: held for key, held in vars(self).items() if key != "_open"}

    def close(self) -> None:
        """Frees this handle. The table stays, and its writers go on."""
        self._open = None

    @cached_property
    def dtype(self) -> Any:
        """Of the values that come back."""
        if self._sole_rule:
            return self._record_dtype[_SOLE_FIELD]
        if self._fields:
            return self._record_dtype
        return _numpy().dtype(_dtype(self.value_size))

    @cached_property
    def _record_dtype(self) -> Any:
        return _fields.dtype_of(self._fields)

    @property
    def _table(self) -> _native.HashTable:
        if "_open" not in vars(self):
            vars(self).setdefault("_open", self._open_copy())
        table = self._open
        if table is None:
            raise Invalid("the table is closed")
        return table

    def _open_copy(self) -> _native.HashTable:
        """Not as it is unpickled, where a process pool would lose an error."""
        assert self._options.way
        way, name = (*self._options.way, self._ancestry), _encoded(self.name)
        table = (_native.HashTable.open(way, name, _input(self.input))
                 if self._may_write else _native.HashTable.open_any(way, name))
        input, region_id = table.input(), table.region_id()
        if region_id == self._region_id:
            return table
        del table  # Or a traceback would keep its client open.
        if input != self.input:
            raise Exists(f'the table now holds the input "{input}", and not '
                         f'"{self.input}"')
        raise NoRegion(f"the table {self.name} has been dropped and made again")

    @classmethod
    def create(
        cls, name: str, *, input: str, writers: int, key_size: int = 8,
        value_size: int = 8, counts: bool = True,
        fields: Iterable[tuple[str, Any, str]] | None = None,
        neighbour_bits: int = 0, expected_keys: int = 0,
        config: str | os.PathLike[str] = "", timeout: float | None = None,
        client: Client | None = None, dtype: Any = None,
    ) -> HashTable:
        """Makes the table, or joins it if another task has.

        `input` names all that the keys and positions of any share depend on:
        the content of the files in their order, say, and the program's
        settings. `writers` is the number of shares. Raises Exists if the
        table has others.

        `fields` takes the place of `value_size` and `counts`. Each is a name,
        a dtype, and a rule: "add", "min", "max", "or", "first" or "last".

        `dtype` takes the place of `value_size`, for counts or values that are
        floats or signed integers, or rows of them. The table remembers it.

        With the program's `client` it connects none of its own. Its calls
        then raise LeaseExpired, and can be made again after client.renew().
        """
        if dtype is not None:
            if fields is not None:
                raise Invalid("give a table `fields` or a `dtype`, not both")
            fields = [(_SOLE_FIELD, dtype, "add" if counts else "last")]
        native = None if fields is None else _fields.native_fields(fields)
        if native is not None:
            value_size = _fields.dtype_of(native).itemsize
        way, options = _way(name, client, config, timeout)
        shape = _native.TableShape(
            whole_number(key_size, 32, "key_size"),
            whole_number(value_size, 32, "value_size"), counts,
            whole_number(writers, 32, "writers"),
            whole_number(neighbour_bits, 32, "neighbour_bits"),
            whole_number(expected_keys, 64, "expected_keys"))
        return cls(_native.HashTable.create(
            way, _encoded(name), _input(input), shape, native,
        ), options, may_write=True)

    @classmethod
    def open(
        cls, name: str, *, input: str, config: str | os.PathLike[str] = "",
        timeout: float | None = None, client: Client | None = None,
    ) -> HashTable:
        """Raises NoRegion if there is no table, or Exists if another's."""
        way, options = _way(name, client, config, timeout)
        table = _native.HashTable.open(way, _encoded(name), _input(input))
        return cls(table, options, may_write=True)

    @classmethod
    def open_any(
        cls, name: str, *, config: str | os.PathLike[str] = "",
        timeout: float | None = None, client: Client | None = None,
    ) -> HashTable:
        """Opens whichever table has that name now. It gives no writer."""
        way, options = _way(name, client, config, timeout)
        table = _native.HashTable.open_any(way, _encoded(name))
        return cls(table, options, may_write=False)

    def adopt(self, *, input: str, writers: int) -> HashTable:
        """Says what a table of release 0.5.0 or before holds, and opens it.

        Its writers keep their positions, and have yet to finish unless it is
        sealed. Those releases can no longer use it.
        """
        return HashTable(self._table.adopt(
            _input(input), whole_number(writers, 32, "writers"),
        ), self._options, may_write=True)

    def writer(self, number: int) -> Writer:
        """Takes over the writer of share `number`, such as the task's rank."""
        return Writer(self, self._table.writer(
            whole_number(number, 32, "a writer's number")))

    def look_up(self, keys: Any) -> Any:
        """The value of each key, or zeros if it is missing."""
        return self._look_up(self._table.look_up, keys)[0]

    def contains(self, keys: Any) -> Any:
        """Whether each key is there."""
        return self._look_up(self._table.look_up, keys)[1]

    def scan(self, part: int = 1, parts: int = 1) -> tuple[Any, Any]:
        """The keys and the values of share `part`, from 1, of `parts`."""
        return self._scan(self._table.scan, part, parts)

    def scan_pieces(
        self, part: int = 1, parts: int = 1,
    ) -> Iterator[tuple[Any, Any]]:
        """Gives what scan() would, some 8 MiB at a time."""
        return self._pieces(self.scan, part, parts)

    def count_keys(self, part: int = 1, parts: int = 1) -> int:
        """How many keys that share has. It takes as long as its scan."""
        return self._table.count_keys(
            whole_number(part, 32, "part"), whole_number(parts, 32, "parts"))

    def look_up_stored(self, keys: Any) -> Any:
        """Like look_up(), in what is stored so far."""
        return self._look_up(self._table.look_up_stored, keys)[0]

    def contains_stored(self, keys: Any) -> Any:
        """Like contains(), in what is stored so far."""
        return self._look_up(self._table.look_up_stored, keys)[1]

    def scan_stored(self, part: int = 1, parts: int = 1) -> tuple[Any, Any]:
        """Like scan(), of what is stored so far."""
        return self._scan(self._table.scan_stored, part, parts)

    def scan_pieces_stored(
        self, part: int = 1, parts: int = 1,
    ) -> Iterator[tuple[Any, Any]]:
        """Like scan_pieces(), of what is stored so far."""
        return self._pieces(self.scan_stored, part, parts)

    def count_keys_stored(self, part: int = 1, parts: int = 1) -> int:
        """Like count_keys(), of what is stored so far."""
        return self._table.count_keys_stored(
            whole_number(part, 32, "part"), whole_number(parts, 32, "parts"))

    def merge(self) -> None:
        """Merges what is stored now, as the next look-ups would have to.

        Tasks that call it together share the work.
        """
        self._table.merge()

    def seal(self) -> None:
        """Makes the table read-only for good, so that reads are cached.

        Tasks that call it together share the work.
        """
        self._table.seal()

    def limit_cache(self, size: int) -> None:
        """Sets the most bytes that it takes here once sealed, or 1 GiB."""
        self._table.limit_cache(whole_number(size, 64, "a cache's size"))

    def drop(self) -> None:
        """Discards the table for every task."""
        self._table.drop()

    @staticmethod
    def _pieces(
        scan: Callable[[int, int], tuple[Any, Any]], part: int, parts: int,
    ) -> Iterator[tuple[Any, Any]]:
        """A share is the sum of its halves, so pieces double while small."""
        part = whole_number(part, 32, "part")
        parts = whole_number(parts, 32, "parts")
        if not 1 <= part <= parts:
            raise Invalid("a part is numbered from 1 to the number of parts")
        pieces = 1 << min(20, 32 - parts.bit_length())
        done = 0
        while done < pieces:
            keys, values = scan((part - 1) * pieces + done + 1, parts * pieces)
            done += 1
            is_small = keys.nbytes + values.nbytes < _PIECE_BYTES // 2
            if is_small and done % 2 == 0:
                pieces, done = pieces // 2, done // 2
            if len(keys):
                yield keys, values

    def _scan(
        self, call: Callable[[int, int], tuple[Any, Any]], part: int,
        parts: int,
    ) -> tuple[Any, Any]:
        keys, values = call(
            whole_number(part, 32, "part"), whole_number(parts, 32, "parts"))
        found = _numpy().frombuffer(keys, _dtype(self.key_size))
        return found, _numpy().ndarray(len(found), self.dtype, values)

    def _look_up(
        self, call: Callable[[Any, Any, Any], None], keys: Any,
    ) -> tuple[Any, Any]:
        keys = _items(keys, self.key_size, "a key")
        values = _numpy().empty(len(keys), self.dtype)
        found = _numpy().empty(len(keys), bool)
        call(keys, values, found)
        return values, found


class Writer:
    """Puts one share of the input in a table. Only finish() ends the share.

    Each call names the `position` in the share that it reaches, which must be
    above the last. Calls are gathered in batches, and a batch is stored
    together with its position, wholly or not at all. What is gathered when
    the writer is freed is left to a successor, as if the task had died. A
    `with` block that raises nothing flushes at its end.
    """

    def __init__(self, table: HashTable, writer: _native.Writer) -> None:
        self._table = table
        self._writer = writer

    def __enter__(self) -> Writer:
        return self

    def __exit__(self, kind: object, error: object, trace: object) -> None:
        if kind is None:
            self.flush()

    @property
    def position(self) -> int:
        """Where to go on from: at first, and after any exception."""
        return self._writer.position()

    @property
    def is_finished(self) -> bool:
        """Whether this holder or an earlier one has stored the whole share."""
        return self._writer.is_finished()

    def add(self, keys: Any, amounts: Any = None, *, position: int) -> None:
        """Adds its amount, or else 1, to the count of each key."""
        if self._table._sole_rule:
            return self._give(
                "add", keys, 1 if amounts is None else amounts, position)
        keys = _items(keys, self._table.key_size, "a key")
        position = whole_number(position, 64, "a position")
        if amounts is None:
            return self._writer.add_ones(keys, position)
        amounts = _items(amounts, self._table.value_size, "an amount")
        self._writer.add(keys, amounts, position)

    def insert(self, keys: Any, values: Any = (), *, position: int) -> None:
        """Gives each key its value. Of two, the one stored later stays."""
        if self._table._sole_rule:
            return self._give("last", keys, values, position)
        self._writer.insert(_items(keys, self._table.key_size, "a key"),
                            _items(values, self._table.value_size, "a value"),
                            whole_number(position, 64, "a position"))

    def update(self, keys: Any, values: Any, *, position: int) -> None:
        """Joins each value to its key's, by the rules of the fields.

        `values` is NumPy records, or a dict with an array or one number for
        each field. Fields that it lacks stay as they are. A key that is
        missing is added.
        """
        if not self._table.fields:
            raise Invalid("only a table with fields takes update()")
        self._update(keys, values, position)

    def _give(self, rule: str, keys: Any, values: Any, position: int) -> None:
        if rule != self._table._sole_rule:
            raise Invalid("a table of values takes insert(), not add()"
                          if rule == "add" else
                          "a table of counts takes add(), not insert()")
        self._update(keys, {_SOLE_FIELD: values}, position)

    def _update(self, keys: Any, values: Any, position: int) -> None:
        keys = _items(keys, self._table.key_size, "a key")
        records, names = _fields.records_of(
            values, self._table._record_dtype, len(keys))
        self._writer.update(
            keys, records, whole_number(position, 64, "a position"), names)

    def erase(self, keys: Any, *, position: int) -> None:
        """Removes those of the keys that are there."""
        self._writer.erase(_items(keys, self._table.key_size, "a key"),
                           whole_number(position, 64, "a position"))

    def retain(
        self, field: str = "", *, at_least: float = -math.inf,
        at_most: float = math.inf, position: int,
    ) -> None:
        """Erases every key whose field, or count, is outside the bounds.

        It goes for the keys of all writers, as the table stands when this is
        stored. So one writer calls it, between two barriers.
        """
        if self._table._sole_rule and not field:
            field = _SOLE_FIELD
        self._writer.retain(field, _bound(at_least), _bound(at_most),
                            whole_number(position, 64, "a position"))

    def barrier(self, step: int, *, timeout: float = 3600) -> None:
        """Flushes, and waits until every writer has reached `step`, from 1.

        A task that is run again passes at once the steps that are over.
        Raises Retry after `timeout`, and names the writers that have not come.
        """
        self._writer.barrier(
            whole_number(step, 64, "a step"), _microseconds(timeout))

    def flush(self) -> None:
        """Returns once everything up to `position` is stored."""
        self._writer.flush()

    def finish(self) -> None:
        """Flushes, and says that the share ends here, for good."""
        self._writer.finish()
