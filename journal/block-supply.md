# Memory for shards

**Problem.** A move's target takes a new 2 MiB block every 2 ms, on the thread that serves accesses.

**Wrong guess.** Clearing a huge page was expected to take about 100 us, so the first version had one background thread
for the whole process, which called `MADV_POPULATE_WRITE`. Then the first write to each of 500 blocks was timed, on a
32-core VM with other work on it:

| Block | p50 | p99 |
|---|---|---|
| Faulted by the writer, first run | 3,580 us | 4,443 us |
| Faulted by the writer, second run | 47 us | 3,699 us |
| From the supplier, two runs | 8 and 11 us | 21 and 20 us |

The slow faults are presumably memory that the hypervisor has not yet backed. The supplier's runs came just after a
run had freed memory, so they had the fast kind. With the slow kind one thread clears only 0.6 GB/s, and the call holds
the address space's lock for all of that time.

**Chosen.** A background thread for each shard, which faults by writing, and so takes only the mapping's own lock on
Linux 6.4 and later. A shard's stock is 2 blocks when idle and grows to 32 while it takes them fast. Addresses come from
1 GiB arenas that are never unmapped, and memory goes back with `MADV_DONTNEED`.

**Left.** A shard that outruns its stock faults the block itself. On such a VM that is a 4 ms stall, once it takes more
than about 0.6 GB/s of memory that the machine has not used lately.
