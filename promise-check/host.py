"""A host that goes through the Python package or the block device, and keeps the same record as recorder.cpp.

    host.py ROLE FOLDER NUMBER SEED PAGES BUILD      ROLE is python or nbd
"""

import itertools
import mmap
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

import numpy

ROLE, FOLDER, BUILD = sys.argv[1], sys.argv[2], sys.argv[6]
NUMBER, SEED, PAGES = map(int, sys.argv[3:6])
READ, WRITE, WRITE_IF, ADD, READ_RANGE, WRITE_RANGE, SWAP, OR, MIN, MAX = 1, 2, 3, 4, 7, 8, 9, 10, 11, 12
RENEW, FLUSH = 32, 41
IN_DOUBT, GARBLED, BULK, UNVERSIONED, BLIND = 1, 4, 32, 256, 512
STATUSES = ("ok conflict retry unavailable in_doubt lease_expired lost corrupt no_region exists out_of_range no_space "
            "invalid denied fenced sealed ambiguous interrupted in_flight").split()
EDGES, MASK, RECORD = [0, 8, 16, 43, 700, 2051, 4096], 2**64 - 1, struct.Struct("24Q")

with open(f"{FOLDER}/{NUMBER}.ops", "w+b") as file:
    file.truncate(RECORD.size << 23)
    records = mmap.mmap(file.fileno(), 0)
with open(f"{FOLDER}/board", "r+b") as file:
    board = mmap.mmap(file.fileno(), 0)
places, ids, stopping = itertools.count(), itertools.count(NUMBER << 40 | 1), threading.Event()


def mix(x):
    x = (x ^ x >> 31) * 0x9E3779B97F4A7C15 & MASK
    return x ^ x >> 29


def value_of(id, cell):
    return mix(id * 8 + cell & MASK) if cell < 2 else id


def cell_bytes(cell, value, page):
    size = EDGES[cell + 1] - EDGES[cell]
    if value == 0:
        return bytes(size)
    x = numpy.arange(EDGES[cell], EDGES[cell + 1], 8, dtype=numpy.uint64) + numpy.uint64(mix(value ^ mix(page * 8 + cell)))
    x = (x ^ x >> numpy.uint64(31)) * numpy.uint64(0x9E3779B97F4A7C15)
    x ^= x >> numpy.uint64(29)
    x[0] = value
    return x.tobytes()[:size]


def pick(dice):
    aim_page, aim = struct.unpack("QQ", board[:16])
    if aim == 2:
        return (aim_page + dice.randrange(128)) % PAGES
    if dice.random() < 0.5:
        return (time.monotonic_ns() // 3_000_000_000 * 7919 + dice.randrange(6) * (PAGES // 6 + 1)) % PAGES
    return dice.randrange(PAGES)


class Op:
    def __init__(self, kind, page, first=0, end=6, burst=0):
        self.kind, self.page, self.first, self.end, self.burst = kind, page, first, end, burst
        self.id, self.client, self.place = next(ids), NUMBER << 40, None
        self.operand = self.status = self.flags = self.version = self.call = 0
        self.expected, self.found = [0, 0], [0] * 6

    def data(self):
        return b"".join(cell_bytes(c, value_of(self.id, c), self.page) for c in range(self.first, self.end))

    def saw(self, data):
        for cell in range(self.first, self.end):
            part = bytes(data[EDGES[cell] - EDGES[self.first]:EDGES[cell + 1] - EDGES[self.first]])
            self.found[cell] = int.from_bytes(part[:8], "little")
            self.flags |= GARBLED * (part != cell_bytes(cell, self.found[cell], self.page))

    def log(self, ret=0):
        if self.place is None:
            self.place, self.call = next(places) * RECORD.size, time.monotonic_ns()
        RECORD.pack_into(records, self.place, self.kind, self.client, self.id, 0, self.page, self.operand, self.burst,
                         self.call, 0, self.status, self.flags | BULK, self.version, self.first, self.end,
                         *self.expected, *self.found, 0, ret)


def python_batch(pagepool, client, region, dice, seen):
    """One call, finished with retry() or given up. `seen` has what reads found, as guesses for conditional writes."""
    kind = dice.choice([READ, READ, READ_RANGE, WRITE, WRITE_IF, WRITE_RANGE, SWAP, ADD, ADD, OR, MIN, MAX])
    pages = [pick(dice) for _ in range(dice.choice([1, 1, 3, 12]))]
    pages = list(dict.fromkeys(pages)) if kind in (WRITE, WRITE_IF) else pages
    first, end = 0, 6
    if kind in (READ_RANGE, WRITE_RANGE):
        first = dice.randrange(6)
        end = dice.randint(first + 1, 6)
    elif kind > WRITE_IF:
        first, end = dice.choice([(0, 1), (1, 2)] + [(0, 2)] * (kind == SWAP))
    burst, offset, size = next(ids), EDGES[first], EDGES[end] - EDGES[first]
    ops = [Op(kind, page, first, end, burst) for page in pages]
    for op in ops:
        version, cells = seen.get(op.page, (0, [0] * 6))
        op.operand, op.expected = version if kind == WRITE_IF else value_of(op.id, first), cells[:2]
    out = bytearray(size * len(ops))
    data = bytearray(b"".join(op.data() for op in ops)) if kind in (WRITE, WRITE_IF, WRITE_RANGE, SWAP) else bytearray()
    operands = numpy.array([op.operand for op in ops], dtype=numpy.uint64)
    expected = numpy.array([op.expected[first:end] for op in ops], dtype=numpy.uint64) if kind == SWAP else None
    name, *arguments = {
        READ: ("read_many", out), WRITE: ("write_many", data), WRITE_IF: ("write_if_many", data, operands),
        READ_RANGE: ("read_range_many", offset, out), WRITE_RANGE: ("write_range_many", offset, data),
        SWAP: ("compare_swap_many", offset, expected, data), ADD: ("fetch_add_many", offset, operands),
        OR: ("fetch_or_many", offset, operands), MIN: ("fetch_min_many", offset, operands),
        MAX: ("fetch_max_many", offset, operands)}[kind]
    options = {"timeout": dice.choice([None] * 9 + [0.0004]), **({"found": out} if kind == SWAP else {})}
    for op in ops:
        op.log()
    call, error, result = lambda: getattr(region, name)(pages, *arguments, **options), None, None
    for _ in range(dice.choice([1, 5, 30])):
        try:
            result, error = call(), None
            break
        except pagepool.Error as raised:
            call, error = raised.retry, raised
            data[:] = bytes(len(data))  # retry() must send the bytes that it had at first.
        if error.status in ("conflict", "lost", "lease_expired") or stopping.is_set():
            break
    ret = time.monotonic_ns()
    for i, op in enumerate(ops):
        if error:
            op.status, op.version = STATUSES.index(error.statuses[i]), error.versions[i]
            op.flags |= IN_DOUBT * (error.in_doubt and op.status >= 4) | BLIND * (kind in (ADD, OR, MIN, MAX))
        elif kind == SWAP:
            op.status, op.flags = int(not result[i]), UNVERSIONED
        elif kind in (ADD, OR, MIN, MAX):
            op.found[first], op.flags = result[i], UNVERSIONED
        else:
            op.version = result[i]
        if kind in (READ, READ_RANGE, SWAP) and op.status <= 1:
            op.saw(out[i * size:(i + 1) * size])
        if kind == READ and op.status == 0:
            seen[op.page] = op.version, op.found
        op.log(ret)
    if error and "lease_expired" in error.statuses:
        renewal = Op(RENEW, 0)
        renewal.log()
        try:
            client.renew()
        except pagepool.Error as refusal:
            renewal.status = STATUSES.index(refusal.status)
        renewal.log(time.monotonic_ns())


def python_host():
    sys.path.insert(0, f"{BUILD}/python")
    import pagepool
    while not stopping.is_set():
        try:
            client = pagepool.Client(name=f"pc{NUMBER}", directory_timeout=2)
            region = client.open_region("main")
            break
        except pagepool.Error:
            time.sleep(0.05)
    dice, seen = random.Random(SEED), {}
    while not stopping.wait(0.002):
        python_batch(pagepool, client, region, dice, seen)


class Disk:
    """A connection to nbdkit."""

    def __init__(self, path):
        self.link = socket.socket(socket.AF_UNIX)
        self.link.connect(path)
        self.file = self.link.makefile("rb")
        self.file.read(18)
        self.link.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
        self.file.read(10)

    def ask(self, command, offset=0, size=0, data=b""):
        """The error number, and what was read."""
        self.link.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, size) + data)
        error = struct.unpack(">IIQ", self.file.read(16))[1]
        return error, self.file.read(size) if command == 0 and not error else b""


def use_disk(path, seed):
    """Reads and writes that begin and end inside pages, and span up to three."""
    disk, dice = Disk(path), random.Random(seed)
    while not stopping.wait(0.002):
        page, writes, count = pick(dice), dice.random() < 0.5, dice.choice([1, 1, 2, 3])
        count, first = min(count, PAGES - page), dice.choice([0, dice.randrange(6)])
        end = dice.choice([6, dice.randint(first + 1 if count == 1 else 1, 6)])
        ops = [Op(WRITE_RANGE if writes else READ_RANGE, page + i, first if i == 0 else 0, end if i == count - 1 else 6)
               for i in range(count)]
        data = b"".join(op.data() for op in ops) if writes else b""
        for op in ops:
            op.client = op.id  # Its connections have no order among them.
            op.log()
        offset = page * 4096 + EDGES[first]
        error, data = disk.ask(int(writes), offset, (page + count - 1) * 4096 + EDGES[end] - offset, data)
        ret = time.monotonic_ns()
        for op in ops:
            op.status, op.flags = (0, UNVERSIONED) if not error else (4, IN_DOUBT) if writes else (3, 0)
            if not writes and not error:
                op.saw(data[max(0, op.page * 4096 - offset):])
            op.log(ret)
        if error and writes:
            flush = Op(FLUSH, 0)
            flush.log()
            flush.status = 3 if disk.ask(3)[0] else 0
            flush.log(time.monotonic_ns())


def nbd_host():
    path = f"{FOLDER}/nbd{NUMBER}"
    server = subprocess.Popen(["nbdkit", "-f", "--exit-with-parent", "-U", path, f"{BUILD}/nbdkit-pagepool-plugin.so",
                               "region=main", "timeout=1"])
    while not os.path.exists(path) and server.poll() is None:
        time.sleep(0.02)
    time.sleep(0.05)
    threads = [threading.Thread(target=use_disk, args=(path, SEED * 2 + i)) for i in range(2)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    server.kill()


threading.excepthook = lambda failure: (threading.__excepthook__(failure), os._exit(3))
signal.signal(signal.SIGTERM, lambda *_: stopping.set())
python_host() if ROLE == "python" else nbd_host()
