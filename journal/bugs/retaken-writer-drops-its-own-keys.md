# A task that took its writer again lost its own keys

**Found by** the tester of clients and connectors. `writer = table.writer(0)` in a loop stored 10 keys of 100, at a position that claimed them all.

**Cause.** Python makes the new writer before it frees the old, which left its keys to that successor.

**Fix.** In Python, `writer()` first flushes this process's last writer of that table and number. A C++ writer cannot be assigned to.

**What failed.** At first it flushed a writer whose failure the program had already caught, so that error came back from every later `writer()`. The tester of the fix found that, and that a forked child could no longer exit inside its parent's `with` block. Both are mended, and tested by `test_a_writer_whose_failure_was_raised_does_not_fail_its_successor` and `test_a_forked_child_may_exit_in_its_parents_block`.

**Cost.** None.

**Test.** `test_a_task_that_takes_its_writer_again_keeps_its_keys`.

[One rule](../whole-tables.md#what-it-removed) has since replaced this fix and its tests.
