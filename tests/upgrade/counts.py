"""counts.py LIBRARY WRITERS: fills a hash table through the C library of any release, and checks it.

An earlier release runs the first writer, and today's the second and third. All but the last must have stored
their keys before. Then every key must have been counted once by each.
"""

import ctypes
import sys
from ctypes import byref, c_bool, c_size_t, c_uint32, c_uint64, c_void_p

KEYS = 200_000
BATCH = 50_000
SHARES = 3


class Shape(ctypes.Structure):
    _fields_ = [("key_size", c_uint32), ("value_size", c_uint32), ("counts", c_bool), ("writers", c_uint32),
                ("neighbour_bits", c_uint32), ("expected_keys", c_uint64)]


def main(library: ctypes.CDLL, writers: int) -> None:
    def call(name: str, *arguments: object) -> None:
        if status := getattr(library, f"pagepool_{name}")(*arguments):
            sys.exit(f"{name} gave status {status}")

    table, writer, position = c_void_p(), c_void_p(), c_uint64()
    keys, counts = (c_uint64 * KEYS)(*range(KEYS)), (c_uint64 * KEYS)()
    is_earlier = not hasattr(library, "pagepool_table_create_for")  # Before 0.6.0 a table named no input.
    if is_earlier:
        call("table_create", b"counts", byref(Shape(8, 8, True, 8)), None, byref(table))
    elif writers == 1:
        call("table_create_for", b"counts", b"numbers", byref(Shape(8, 8, True, SHARES)), None, byref(table))
    else:
        call("table_open_any", b"counts", None, byref(table))
        call("table_adopt", table, b"numbers", SHARES)
    for number in range(writers):
        if is_earlier:
            call("writer_open", table, number, byref(writer), byref(position))
        else:
            call("writer_take", table, number, byref(writer))
            call("writer_get_position", writer, byref(position))
        if number < writers - 1 and position.value != KEYS:
            sys.exit(f"writer {number} is at {position.value}")
        for start in range(position.value, KEYS, BATCH):
            call("writer_add", writer, byref(keys, 8 * start), None, c_size_t(BATCH), c_uint64(start + BATCH))
            call("writer_flush", writer)
        if not is_earlier:
            call("writer_finish", writer)
        call("writer_close", writer)
    look_up = "table_look_up" if is_earlier or writers == SHARES else "table_look_up_stored"
    call(look_up, table, keys, c_size_t(KEYS), counts, None)
    library.pagepool_table_close(table)
    if set(counts) != {writers}:
        sys.exit(f"the counts are {set(counts)}, and not {writers}")


if __name__ == "__main__":
    main(ctypes.CDLL(sys.argv[1]), int(sys.argv[2]))
