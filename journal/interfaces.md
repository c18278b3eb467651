# The interfaces' gaps

`make bench-interfaces` gave the table in `docs/reference/programming.md`. The machine was busy throughout, and the same figure
varied by up to four times between runs, so only large gaps and alternated pairs mean anything.

**C and Python cost little.** A C request has the layout of a C++ one, and Python builds its requests in C++ over the
caller's buffer. In two runs Python's batches reached 102% and 85% of the C++ rate on 64 KiB, and 113% and 88% on
128 MiB.

**`put` and `get` were the worst gap.** On 64 KiB they took 27 ms: 10 to start the process, 10 to join the pool, 3 to open
the region, and under 1 for the pages. That is left as it is. On 128 MiB they read the file and wrote the pool in turn.
They now do both at once, through two buffers. Medians of 15 alternated pairs:

| | In turn | Overlapped |
|---|---|---|
| `put`, 128 MiB | 254 ms | 234 ms |
| `get`, 128 MiB | 198 ms | 193 ms |
| `put`, 64 KiB | 27 ms | 23 ms |
| `get`, 64 KiB | 31 ms | 29 ms |
| `get` piped to `md5sum` (mean of 16) | 375 ms | 309 ms |

The gain is less than was hoped. `get` to `/dev/null` takes 80 ms, so the file system is most of the rest.

**A verify failure that was fio's.** With `--bsrange` and `--bs_unaligned` fio's CRC check failed on the plugin, and
failed in the same way on nbdkit's own memory plugin. The test uses multiples of 1000 bytes instead, which pass there and
are still unaligned.

**A write in doubt in Python.** Calling again could apply it twice, and the program may reuse its buffer once it has the
exception. So the exception keeps the request and a copy of the unfinished pages, made only on failure, and has
`retry()`. A batch may not write a page twice, since only the second write would show.

**What NumPy users pass.** The first rule was "whatever iterates and has `__index__`". A mask then gave pages 0 and 1, a masked array
gave its hidden numbers, a table gave its column labels, a `Counter` its keys, and one `uint64` for two ranges was cut in halves.
Refusing everything but integer arrays was simplest, but a mask and a Fortran-order array each have one meaning in NumPy, so they
get it. A masked element has none: leaving it out would shift the data and the results against the pages. Big-endian data is not
converted, since the same dtype reads it back and a page has no type. The cases are in `tests/interfaces/test_python_numpy.py`.

**Ctrl-C.** A waiting Python call ignored it until its timeout. Three designs were weighed, and only the last was built. Cutting the
timeout into short runs needs no change to the library, but between runs another thread's write abandons the doubt, and a large batch
can leave more than 4,096. Leaving the requests in flight would let a read fill a buffer that the program has taken back. So the
waiting thread asks a function ten times a second, and its accesses then end as at their deadlines. The function belongs to the thread
and not to `Options`, whose size is released, and so it covers connecting and checkpoints too.
