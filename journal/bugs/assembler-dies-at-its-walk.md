# The assembler dies as its walk begins

**Found by** the tester of clients and connectors. A stall of the directory for 6 s ended a job that had finished its count. With 16 jobs at once it took 6 and 8 stalls.

**Cause.** `create` and the new `Client` in `pool_memory.cpp` were not under `through_outages`.

**Fix.** They are now, together with the drop of a leftover, which also removes what a try made unseen. So is a worker as it joins.

**Cost.** A worker that finds no pool takes a minute to fail.

**Test.** `test_a_walk_begins_once_the_directory_is_back`.
