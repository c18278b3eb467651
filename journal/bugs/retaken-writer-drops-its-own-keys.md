# A task that took its writer again lost its own keys

**Found by** the tester of clients and connectors. `writer = table.writer(0)` in a loop stored 10 keys of 100, at a position that claimed them all.

**Cause.** Python makes the new writer before it frees the old, which left its keys to that successor.

**Fix.** In Python, `writer()` first flushes this process's last writer of that table and number. A C++ writer cannot be assigned to.

**Cost.** None.

**Test.** `test_a_task_that_takes_its_writer_again_keeps_its_keys`.
