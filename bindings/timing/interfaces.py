"""Each function writes an input, reads it back and checks it, in rounds."""

import json
import os
import time
from collections.abc import Callable
from dataclasses import dataclass

import numpy
import pagepool
from examples.demo.pool import Pool
from examples.demo.programs import Failure, Workshop, run

#: The seconds to write the input, and to read it. Perhaps the CPU time of each.
Times = tuple[float, ...]

#: A table's input has a key for each 64 bytes of the others'.
KEYS_FOR_PAGE = 64
ODD_OFFSET = 1001


@dataclass(frozen=True)
class Input:
    name: str
    pages: int
    rounds: int

    @property
    def size(self) -> int:
        return self.pages * pagepool.PAGE_SIZE


def seconds(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return time.perf_counter() - start


def require_equal(written: bytes, read: bytes) -> None:
    if written != read:
        raise Failure("a page came back wrong")


def time_native(
    language: str, form: str, workshop: Workshop, pool: Pool, given: Input,
) -> list[Times]:
    lines = run("env", f"PAGEPOOL_CONFIG={pool.config}",
                workshop.build / "time_native", language, form,
                given.name, given.pages, given.rounds).splitlines()
    return [tuple(map(float, line.split())) for line in lines]


def time_python(
    form: str, workshop: Workshop, pool: Pool, given: Input,
) -> list[Times]:
    def transfer(
        one: Callable[..., object], many: Callable[..., object],
        stretch: Callable[..., object], data: bytes,
    ) -> None:
        view, size = memoryview(data), pagepool.PAGE_SIZE
        if form == "batched":
            many(range(given.pages), data)
        elif form == "bytes":
            stretch(0, view[:ODD_OFFSET])
            stretch(ODD_OFFSET, view[ODD_OFFSET:])
        else:
            for page in range(given.pages):
                one(page, view[page * size:(page + 1) * size])

    times: list[Times] = []
    read = bytearray(given.size)
    with pagepool.Client(pool.config, timeout=10) as client:
        region = client.open_region(given.name)
        for _ in range(given.rounds):
            written = os.urandom(given.size)
            times.append((
                seconds(lambda: transfer(
                    region.write, region.write_many, region.write_bytes,
                    written)),
                seconds(lambda: transfer(
                    region.read, region.read_many, region.read_bytes, read))))
            require_equal(written, read)
    return times


def time_table(
    language: str, workshop: Workshop, pool: Pool, given: Input,
) -> list[Times]:
    """Adds keys to a new table, and looks them up, which merges them first."""
    count = given.pages * KEYS_FOR_PAGE
    if language != "python":
        line = run("env", f"PAGEPOOL_CONFIG={pool.config}",
                   workshop.build / "time_table", language, "table", count)
        return [tuple(map(float, line.split()))]
    keys = numpy.frombuffer(os.urandom(8 * count), numpy.uint64)
    table = pagepool.HashTable.create(
        "table", input="random keys", writers=1, config=pool.config)

    def add() -> None:
        with table.writer(0) as writer:
            writer.add(keys, position=count)
            writer.finish()

    def look_up() -> None:
        if (table.look_up(keys) != 1).any():
            raise Failure("a count came back wrong")

    times = (seconds(add), seconds(look_up))
    table.drop()
    return [times]


def time_nbd(workshop: Workshop, pool: Pool, given: Input) -> list[Times]:
    """One request at a time, timed by fio."""
    request = min(given.size, 4 << 20)
    report = workshop.scratch / "fio.json"
    run("nbdkit", "-U", "-", workshop.build / "nbdkit-pagepool-plugin.so",
        f"config={pool.config}", f"region={given.name}", "--run",
        'fio --name=timing --ioengine=nbd --uri="$uri" --rw=write '
        f"--bs={request} --size={given.size} "
        f"--loops={given.rounds} --verify=crc32c --verify_state_save=0 "
        "--output-format=json --output=fio.json", cwd=workshop.scratch)
    job = json.loads(report.read_text())["jobs"][0]
    return [tuple(given.size / request * job[kind]["lat_ns"]["mean"] / 1e9
                  for kind in ("write", "read"))]


def time_commands(workshop: Workshop, pool: Pool, given: Input) -> list[Times]:
    """This includes starting a process and joining the pool."""
    source, copy = workshop.scratch / "put", workshop.scratch / "got"
    source.write_bytes(os.urandom(given.size))
    copy.unlink(missing_ok=True)
    times = (seconds(lambda: pool.run("put", given.name, source)),
             seconds(lambda: pool.run("get", given.name, copy)))
    require_equal(source.read_bytes(), copy.read_bytes())
    return [times]
