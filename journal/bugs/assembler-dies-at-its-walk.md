# The assembler dies as its walk begins (open)

**Found by** the tester of clients and connectors. A stall of the directory for 6 s ended a job that had finished its count. With 16 jobs at once it took 6 and 8 stalls.

**Cause.** By reading: `create` and the new `Client` in `pool_memory.cpp` are not under `through_outages`.

**Fix.** None was tried, and no test shows it yet.
