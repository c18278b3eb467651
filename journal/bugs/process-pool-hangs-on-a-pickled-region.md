# A pickled region hung a process pool, and a pickled table dropped its successor

**Found by** testers of the clients and connectors.

**Cause.** Copies connected while they were unpickled, where a worker of `multiprocessing.Pool` dies of any error and loses its task. A table's copy compared only the input, so it opened a table that had been made again.

**Fix.** A copy connects at its first call, and a table's copy checks the region's id.

A tester of that fix found that a copy kept the size that its origin knew, so a second stage missed a growth. It now takes the size as it connects: `test_a_copy_has_the_size_that_the_region_has_grown_to`.

**Cost.** A first call that cannot connect has had no effect, and is made again rather than retried. Pickles of 0.6.0 cannot be loaded.

**Test.** `test_a_process_pool_is_told_of_a_copy_that_cannot_be_opened`.
