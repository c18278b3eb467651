# A task that took its writer again loses its own keys

**Found by** the tester of clients and connectors. `writer = table.writer(0)` in a loop stored 10 keys of 100, at a position that claimed them all.

**Cause.** Python makes the new writer before it frees the old, which left its keys to that successor.

**Fix.** In Python, `writer()` first flushes this process's last writer of that table and number. A C++ writer cannot be assigned to.

**What failed.** At first it flushed a writer whose failure the program had already caught, so that error came back from every later `writer()`. The tester of the fix found that, and that a forked child could no longer exit inside its parent's `with` block. Both are mended, and tested by `test_a_writer_whose_failure_was_raised_does_not_fail_its_successor` and `test_a_forked_child_may_exit_in_its_parents_block`.

**Cost.** None.

**Test.** `test_a_task_that_takes_its_writer_again_keeps_its_keys`.

[One rule](../whole-tables.md#what-it-removed) has since removed this fix and its tests, and does not cover the case.
The same loop with a `finish()` at its end gives a whole table with 10 keys of 100. Now that freeing a writer stores nothing, so does C++, and so does a task that adds in one function and calls `table.writer(0).finish()` in another.

**Ways to fix it.** Each refuses a successor's `add` and `finish` until its caller has asked for `position`.

| When | Covers | Cost |
|---|---|---|
| This process left gathered keys under that number | One process | A registry in the process. It misses workers of `multiprocessing` that hand a writer on |
| The writer's record shows an earlier holder | All of it, with no new stored state | A task that adds its share in one call, and never asks, fails only when it is run again |

**The second is built.** It is tested by `AWriterThatIsTakenAgainDoesNothingUntilItsPositionIsRead` and `test_a_task_that_takes_its_writer_again_cannot_skip_what_it_had_gathered`.
Two unit tests and two in Python took a writer again without asking, and now check its position first.

[C has the same rule](c-writer-skips-its-own-keys.md).

**An independent check,** by a model, tried six ways to go on with another writer, in one process and across two. Each was refused, and each was exact once it went on from `position`. One was the cost above: a task that adds its share in one call and is run again.
