"""Clients and regions. Every call that waits releases the GIL."""

from __future__ import annotations

import math
import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol, TypeVar, Union

from . import _native
from ._errors import (
    BY_STATUS, Ambiguous, Error, Interrupted, Invalid, NoRegion, Unfinished,
)
from ._native import Batch, CheckpointOptions, Operation
from ._numbers import integer_or_none, whole_number

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

    class Array(Protocol):
        """A NumPy array, named so that typing needs no NumPy."""

        @property
        def __array_interface__(self) -> dict[str, Any]: ...

    Source = Union[ReadableBuffer, Array]
    Target = Union[WriteableBuffer, Array]
    Numbers = Union[Iterable[int], Array]
    #: One number for each page, or one for all of them.
    EachOrAll = Union[Numbers, int]
    Folder = Union[str, os.PathLike[str]]
    Progress = Callable[[int, int], object]

Result = TypeVar("Result")

_MILDEST_FIRST = ("ok", "conflict", "retry", "unavailable", "in_doubt")
_WITHOUT_EFFECT = ("retry", "unavailable", "no_space")
_LONGEST_SECONDS = 10**9


def _microseconds(seconds: float) -> int:
    if not seconds > 0:
        raise Invalid(f"a timeout must be above 0 seconds, not {seconds}")
    return math.ceil(min(seconds, _LONGEST_SECONDS) * 1e6)


def _size(pages: int) -> int:
    number = integer_or_none(pages)
    if number is None or not 0 < number < 2**64:
        raise Invalid(f"a region cannot have {pages} pages")
    return number


def _encoded(name: str) -> bytes:
    """An older client may have given a region a name that is not UTF-8."""
    return str.encode(name, errors="surrogateescape")


def _pinned(config: str | os.PathLike[str]) -> bytes:
    """The pool's file, by a name that another process can use."""
    path = os.fsencode(config) or os.environb.get(b"PAGEPOOL_CONFIG", b"")
    if not path or os.path.isabs(path):
        return path
    return os.path.join(os.getcwdb(), path)


def _name_of(region: _native.Region) -> str:
    return region.name.decode(errors="surrogateescape")


def _gravity(status: str) -> int:
    return (*_MILDEST_FIRST, status).index(status)


def _failure_of(batch: Batch, client: _native.Client) -> Error:
    statuses = batch.statuses()
    status = max(statuses, key=_gravity)
    if status == Ambiguous.status:  # The library's words are about C++ calls.
        return Ambiguous(
            f"access {statuses.index(status)} of the call was not sent: this "
            "client has since written the same bytes, or forgotten the "
            "failure. To write them anyway, make a new call")
    cause = batch.explain(client, statuses.index(status))
    if status in _WITHOUT_EFFECT and batch.may_have_landed():
        return Unfinished(f"{cause}. Part of the batch may have landed, and "
                          "retry() finishes it")
    return BY_STATUS[status](cause)


def _is_refusal(error: BaseException) -> bool:
    """Whether the library raised it, and not a signal's handler below."""
    frames = error.__traceback__
    return isinstance(error, Error) and not (frames and frames.tb_next)


def _describe(error: Error, batch: Batch, again: Callable[[], Any]) -> Error:
    with suppress(MemoryError):  # The doubt matters more than the lists.
        error.statuses = batch.statuses()
        error.versions = batch.versions()
    error.in_doubt = batch.in_doubt()
    error.resolvable = batch.resolvable()
    error._again = again
    return error


def _only_version(batch: Batch) -> int:
    return batch.versions()[0]


def _counts(batch: Batch) -> list[int | None]:
    return [count if added else None
            for count, added in zip(batch.previous(), batch.successes())]


def _only_previous(batch: Batch) -> int:
    return batch.previous()[0]


class CheckpointResult(NamedTuple):
    #: True for the last part of a save, and the last of a restore to finish.
    complete: bool
    #: The size of the region.
    pages: int
    #: How many of those the checkpoint holds. The rest were never written.
    written: int
    #: How many this call saved, restored or checked.
    copied: int


def _result_of(done: _native.CheckpointResult) -> CheckpointResult:
    return CheckpointResult(
        done.complete, done.pages, done.written, done.copied)


def verify_checkpoint(
    folder: Folder, *, part: int = 1, parts: int = 1,
    progress: Progress | None = None,
) -> CheckpointResult:
    """Checks every byte, with no pool. Raises Corrupt, naming a bad file."""
    options = CheckpointOptions(part, parts, 1, progress)
    return _result_of(_native.verify_checkpoint(os.fsencode(folder), options))


class _Descent(NamedTuple):
    """What a copy of a handle takes over from the client of the first."""
    config: bytes
    timeout_us: int
    directory_timeout_us: int
    max_in_flight: int
    ancestry: _native.Ancestry


class Client:
    """One client of the pool. Any thread may use it, but no child process.

    `config` is the pool's TOML file, by default $PAGEPOOL_CONFIG. An access
    ends within `timeout` seconds, inside which the library retries.
    `directory_timeout` is for connecting, renew() and the calls on regions.
    `name` belongs to `job`, which is by default $PAGEPOOL_JOB.
    """

    def __init__(
        self, config: str | os.PathLike[str] = "", *, name: str = "",
        timeout: float = 0.1, directory_timeout: float = 10,
        max_in_flight: int = 1024, job: str = "",
    ) -> None:
        limits = (_microseconds(timeout), _microseconds(directory_timeout),
                  whole_number(max_in_flight, 64, "max_in_flight"))
        connection = _native.Client(
            os.fsencode(config), _encoded(name), *limits, _encoded(job), None)
        self._open: _native.Client | None = connection
        self._descent = None if name else _Descent(
            _pinned(config), *limits, connection.ancestry())

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Leaves the pool, once no other thread's call or table uses it."""
        self._open = None

    @property
    def id(self) -> int:
        """The number by which `pagepool hosts` knows this client."""
        return self._connection().id()

    def create_region(self, name: str, pages: int) -> Region:
        """Reserves room for `pages` pages of zeros, and opens them."""
        return Region(self, self._connection().create_region(
            _encoded(name), _size(pages)))

    def open_region(self, name: str) -> Region:
        return Region(self, self._connection().open_region(_encoded(name)))

    def drop_region(self, name: str) -> None:
        """Discards the region for every client."""
        self._connection().drop_region(_encoded(name))

    def take_over_name(self) -> None:
        """Fences the clients that joined earlier under this one's name.

        Returns once none of their writes can land. If this one has a job, it
        spares clients of other jobs. A restarted task calls it before its
        first access.
        """
        self._connection().take_over_name()

    def list_regions(self) -> dict[str, int]:
        """Each region's name and number of pages."""
        regions = self._connection().list_regions()
        return {_name_of(region): region.pages for region in regions}

    def limit_cache(self, size: int) -> None:
        """Sets the most bytes that pages of sealed regions take here.

        The default is 256 MiB. Call it before reading any sealed region.
        """
        self._connection().limit_cache(whole_number(size, 64, "a cache's size"))

    def checkpoint(
        self, name: str, folder: Folder, *, part: int = 1, parts: int = 1,
        timeout: float = 30, progress: Progress | None = None,
        replace: bool = False,
    ) -> CheckpointResult:
        """Saves a region, or share `part`, from 1, of `parts`.

        Raises Conflict if any client writes the region meanwhile. A failure
        leaves the folder's last checkpoint whole, and the same call then goes
        on from where this one stopped. `timeout` is for each page.
        `progress(done, total)` is called with pages, ten times a second.

        Part `parts` waits for the others, so start it last or beside them.
        Raises Exists, unless `replace`, if the region does not descend from
        the folder's checkpoint.
        """
        options = CheckpointOptions(
            part, parts, _microseconds(timeout), progress)
        native = self._connection()
        save = native.replace_checkpoint if replace else native.checkpoint
        return _result_of(save(_encoded(name), os.fsencode(folder), options))

    def restore(
        self, folder: Folder, name: str, *, part: int = 1, parts: int = 1,
        timeout: float = 30, progress: Progress | None = None,
    ) -> CheckpointResult:
        """Makes a region, which nobody can open until every part is in.

        Raises Corrupt, naming a bad file. After an interruption, make the
        same call again or drop the region. The options are as in checkpoint().
        """
        options = CheckpointOptions(
            part, parts, _microseconds(timeout), progress)
        return _result_of(self._connection().restore(
            os.fsencode(folder), _encoded(name), options))

    def renew(self) -> None:
        """Takes a new lease after LeaseExpired.

        Other clients may have given this one up for dead meanwhile.
        """
        self._connection().renew()

    def _connection(self) -> _native.Client:
        connection = self._open
        if connection is None:
            raise Invalid("the client is closed")
        return connection

    def _opened(self, region: _native.Region) -> _native.Region:
        """With the size that this client has found."""
        return region

    def _run(self, batch: Batch, result: Callable[[Batch], Result]) -> Result:
        connection = self._connection()
        again = partial(self._run, batch, result)
        try:
            if batch.run(connection):
                return result(batch)
            failure = [_describe(_failure_of(batch, connection), batch, again)]
        except BaseException as interrupt:  # From a signal, or a MemoryError.
            if _is_refusal(interrupt):
                raise
            cause = _describe(Interrupted(
                "retry() finishes the call, each write once"), batch, again)
            if isinstance(interrupt, Error):  # It would pass for this call's.
                raise RuntimeError(
                    f"a signal's handler raised {interrupt!r}") from cause
            raise interrupt from cause
        finally:
            del connection  # Or a traceback would keep a closed client open.
        raise failure.pop()  # A variable would tie it to its own traceback.


class _NoClient(Client):
    """What a region has once it is closed."""

    def __init__(self) -> None:
        pass

    def _connection(self) -> _native.Client:
        raise Invalid("the region is closed")


class _ClientOfCopy(Client):
    """Connects at its first call.

    A process pool unpickles a task where no error would reach the program.
    """

    def __init__(self, descent: _Descent, region: _native.Region) -> None:
        self._descent = descent
        self._region = region
        self._connected: list[tuple[_native.Client, _native.Region]] = []

    def _connection(self) -> _native.Client:
        if not self._connected:
            self._connected.append(self._connect())
            del self._connected[1:]  # Another thread was quicker.
        return self._connected[0][0]

    def _opened(self, region: _native.Region) -> _native.Region:
        self._connection()
        found = self._connected[0][1]
        return found if found.pages > region.pages else region

    def _connect(self) -> tuple[_native.Client, _native.Region]:
        assert self._descent
        config, timeout, directory_timeout, places, ancestry = self._descent
        connection = _native.Client(
            config, b"", timeout, directory_timeout, places, b"", ancestry)
        try:
            found = connection.open_region(self._region.name)
            if found.id != self._region.id:
                raise NoRegion(f"the region {_name_of(self._region)} has been "
                               "dropped and made again")
            return connection, found
        finally:
            del connection  # Or a traceback would keep it open.


def _copy_of(descent: _Descent, id: int, pages: int, name: bytes) -> Region:
    region = _native.Region(id, pages, name)
    return Region(_ClientOfCopy(descent, region), region)


class Region:
    """A named array of pages, from Client.create_region or open_region.

    A buffer is bytes, a bytearray, a NumPy array or the like, with exactly
    PAGE_SIZE bytes for each page, in the order of its tobytes(). If it is
    C-contiguous it is not copied, so leave it alone during the call. A page's
    version is the number of writes that it has taken.

    A batch takes page numbers, or a mask with one boolean for each page of
    the region. It is not atomic, and may write a whole page only once.

    The calls that take an offset work on part of a page. A batch of them may
    name a page many times, and its writes there take effect in order. Its
    buffer has an equal part for each. A word is an unsigned, little-endian
    64-bit number whose offset is a multiple of 8.
    """

    def __init__(self, client: Client, region: _native.Region) -> None:
        self._client = client
        self._known = region
        self.name = _name_of(region)

    @property
    def pages(self) -> int:
        """Its size when this handle opened it, or last made it grow."""
        return self._region.pages

    @property
    def _region(self) -> _native.Region:
        return self._client._opened(self._known)

    def __enter__(self) -> Region:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Frees this handle, and a client that only it uses. The pages stay."""
        self._client = _NoClient()

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy has a client of its own, which is fenced with this one."""
        if isinstance(self._client, _NoClient):
            raise Invalid("the region is closed")
        if self._client._descent is None:
            raise Invalid("a region of a client that has a name cannot be "
                          "pickled, since a takeover would not fence its copy")
        region = self._known
        return _copy_of, (
            self._client._descent, region.id, region.pages, region.name)

    def grow(self, pages: int) -> None:
        """Adds pages of zeros until the region has at least `pages`.

        Every client that has it open can use them at once. Raises NoSpace,
        and changes nothing, if they do not fit.
        """
        self._known = self._client._connection().grow(
            self._region, _size(pages))

    def seal(self) -> None:
        """Makes the region read-only for good, so that reads are cached.

        Returns once no write can land. Later writes raise Sealed.
        """
        self._client._connection().seal(self._region)

    def set_expiry(self, seconds: int) -> None:
        """Has the pool drop the region in `seconds`, in use or not.

        Each call replaces the last, and 0 means never.
        """
        self._client._connection().set_expiry(
            self._region, whole_number(seconds, 63, "an expiry in seconds"))

    def read(
        self, page: int, into: Target, *, timeout: float | None = None,
    ) -> int:
        """Fills `into` with the page and returns its version."""
        _native.refuse_temporary(into)
        batch = self._batch(Operation.read, (page,), into, timeout)
        return self._client._run(batch, _only_version)

    def write(
        self, page: int, data: Source, *, timeout: float | None = None,
    ) -> int:
        """Replaces the page and returns its new version."""
        batch = self._batch(Operation.write, (page,), data, timeout)
        return self._client._run(batch, _only_version)

    def write_if(
        self, page: int, data: Source, expected: int, *,
        timeout: float | None = None,
    ) -> int:
        """As write(), or raises Conflict if the version is not `expected`."""
        batch = self._batch(
            Operation.write_if, (page,), data, timeout, (expected,))
        return self._client._run(batch, _only_version)

    def read_range(
        self, page: int, offset: int, into: Target, *,
        timeout: float | None = None,
    ) -> int:
        """Fills `into` from byte `offset` and returns the page's version."""
        _native.refuse_temporary(into)
        batch = self._batch(
            Operation.read_range, (page,), into, timeout, (), (offset,))
        return self._client._run(batch, _only_version)

    def write_range(
        self, page: int, offset: int, data: Source, *,
        timeout: float | None = None,
    ) -> int:
        """Stores `data` from byte `offset` and returns the new version."""
        batch = self._batch(
            Operation.write_range, (page,), data, timeout, (), (offset,))
        return self._client._run(batch, _only_version)

    def read_bytes(
        self, offset: int, into: Target, *, timeout: float | None = None,
    ) -> None:
        """Fills `into` from byte `offset` of the region on.

        It is a batch, so each page is read at a moment of its own.
        """
        _native.refuse_temporary(into)
        self._run_on_bytes(Operation.read, offset, into, timeout)

    def write_bytes(
        self, offset: int, data: Source, *, timeout: float | None = None,
    ) -> None:
        """Stores `data` there. It is atomic only within a page."""
        self._run_on_bytes(Operation.write, offset, data, timeout)

    def compare_swap(
        self, page: int, offset: int, expected: Source, desired: Source, *,
        found: Target | None = None, timeout: float | None = None,
    ) -> bool:
        """Stores `desired` if `expected` is there, and says whether it did.

        Both have 8 or 16 bytes, and `offset` is a multiple of 8. `found` is
        filled with what was there.
        """
        _native.refuse_temporary(found)
        batch = self._batch(
            Operation.compare_swap, (page,), (expected, desired, found),
            timeout, (), (offset,))
        return self._client._run(batch, lambda done: done.successes()[0])

    def tally(
        self, page: int, offset: int, slots: int, key: int, addend: int = 1, *,
        timeout: float | None = None,
    ) -> int | None:
        """Adds to the count of `key`, in the first of `slots` slots that has
        it or is empty. Returns what the count was, or None if there is none.
        """
        batch = self._batch(
            Operation.tally, (page,), ((key,), (slots,)), timeout, (addend,),
            (offset,))
        return self._client._run(batch, lambda done: _counts(done)[0])

    def fetch_add(
        self, page: int, offset: int, addend: int, *,
        timeout: float | None = None,
    ) -> int:
        """Adds to a word, modulo 2**64, and returns what it was before."""
        batch = self._batch(
            Operation.fetch_add, (page,), None, timeout, (addend,), (offset,))
        return self._client._run(batch, _only_previous)

    def fetch_or(
        self, page: int, offset: int, bits: int, *,
        timeout: float | None = None,
    ) -> int:
        """Sets `bits` in a word, and returns what it was before."""
        batch = self._batch(
            Operation.fetch_or, (page,), None, timeout, (bits,), (offset,))
        return self._client._run(batch, _only_previous)

    def fetch_min(
        self, page: int, offset: int, value: int, *,
        timeout: float | None = None,
    ) -> int:
        """Lowers a word to `value` if it is higher. Returns what it was."""
        batch = self._batch(
            Operation.fetch_min, (page,), None, timeout, (value,), (offset,))
        return self._client._run(batch, _only_previous)

    def fetch_max(
        self, page: int, offset: int, value: int, *,
        timeout: float | None = None,
    ) -> int:
        """Raises a word to `value` if it is lower. Returns what it was."""
        batch = self._batch(
            Operation.fetch_max, (page,), None, timeout, (value,), (offset,))
        return self._client._run(batch, _only_previous)

    def read_many(
        self, pages: Numbers, into: Target, *, timeout: float | None = None,
    ) -> list[int]:
        """Fills `into` with the pages, in order, and returns the versions."""
        _native.refuse_temporary(into)
        batch = self._batch(Operation.read, pages, into, timeout)
        return self._client._run(batch, Batch.versions)

    def write_many(
        self, pages: Numbers, data: Source, *, timeout: float | None = None,
    ) -> list[int]:
        """Replaces the pages and returns their new versions."""
        batch = self._batch(Operation.write, pages, data, timeout)
        return self._client._run(batch, Batch.versions)

    def write_if_many(
        self, pages: Numbers, data: Source, expected: Numbers, *,
        timeout: float | None = None,
    ) -> list[int]:
        """As write_if() for each page. Conflict.statuses tells which lost."""
        batch = self._batch(Operation.write_if, pages, data, timeout, expected)
        return self._client._run(batch, Batch.versions)

    def read_range_many(
        self, pages: Numbers, offsets: EachOrAll, into: Target, *,
        timeout: float | None = None,
    ) -> list[int]:
        """As read_range() for each page and offset."""
        _native.refuse_temporary(into)
        batch = self._batch(
            Operation.read_range, pages, into, timeout, (), offsets)
        return self._client._run(batch, Batch.versions)

    def write_range_many(
        self, pages: Numbers, offsets: EachOrAll, data: Source, *,
        timeout: float | None = None,
    ) -> list[int]:
        """As write_range() for each page and offset."""
        batch = self._batch(
            Operation.write_range, pages, data, timeout, (), offsets)
        return self._client._run(batch, Batch.versions)

    def compare_swap_many(
        self, pages: Numbers, offsets: EachOrAll, expected: Source,
        desired: Source, *, found: Target | None = None,
        timeout: float | None = None,
    ) -> list[bool]:
        """As compare_swap() for each page and offset."""
        _native.refuse_temporary(found)
        batch = self._batch(
            Operation.compare_swap, pages, (expected, desired, found), timeout,
            (), offsets)
        return self._client._run(batch, Batch.successes)

    def tally_many(
        self, pages: Numbers, offsets: EachOrAll, slots: EachOrAll,
        keys: EachOrAll, addends: EachOrAll = 1, *,
        timeout: float | None = None,
    ) -> list[int | None]:
        """As tally() for each page and offset."""
        batch = self._batch(
            Operation.tally, pages, (keys, slots), timeout, addends, offsets)
        return self._client._run(batch, _counts)

    def fetch_add_many(
        self, pages: Numbers, offsets: EachOrAll, addends: EachOrAll, *,
        timeout: float | None = None,
    ) -> list[int]:
        """As fetch_add() for each page and offset."""
        batch = self._batch(
            Operation.fetch_add, pages, None, timeout, addends, offsets)
        return self._client._run(batch, Batch.previous)

    def fetch_or_many(
        self, pages: Numbers, offsets: EachOrAll, bits: EachOrAll, *,
        timeout: float | None = None,
    ) -> list[int]:
        """As fetch_or() for each page and offset."""
        batch = self._batch(
            Operation.fetch_or, pages, None, timeout, bits, offsets)
        return self._client._run(batch, Batch.previous)

    def fetch_min_many(
        self, pages: Numbers, offsets: EachOrAll, values: EachOrAll, *,
        timeout: float | None = None,
    ) -> list[int]:
        """As fetch_min() for each page and offset."""
        batch = self._batch(
            Operation.fetch_min, pages, None, timeout, values, offsets)
        return self._client._run(batch, Batch.previous)

    def fetch_max_many(
        self, pages: Numbers, offsets: EachOrAll, values: EachOrAll, *,
        timeout: float | None = None,
    ) -> list[int]:
        """As fetch_max() for each page and offset."""
        batch = self._batch(
            Operation.fetch_max, pages, None, timeout, values, offsets)
        return self._client._run(batch, Batch.previous)

    def _run_on_bytes(
        self, operation: Operation, offset: int, buffer: object,
        timeout: float | None,
    ) -> None:
        timeout_us = 0 if timeout is None else _microseconds(timeout)
        batch = Batch.of_bytes(
            operation, self._region, offset, buffer, timeout_us)
        self._client._run(batch, lambda done: None)

    def _batch(
        self, operation: Operation, pages: Numbers, buffer: object,
        timeout: float | None, operands: EachOrAll = (),
        offsets: EachOrAll = 0,
    ) -> Batch:
        timeout_us = 0 if timeout is None else _microseconds(timeout)
        return Batch(operation, self._region, pages, buffer, operands,
                     offsets, timeout_us)
