# An exit dropped a writer's keys

**Found by** the tester of clients and connectors. A task with a daemon thread left a `with` block by `sys.exit(0)`. It exited with 0, printed nothing and stored 0 of 1,000 keys. So did one with a bare global writer.

**Cause.** Both left the flush to the destructor. The thread's frame keeps the globals of `__main__`, so that never runs. By reading, `exit(0)` in C++ and a writer that C never closes had the same end.

**Fix.** A block that a clean `SystemExit` ends flushes. And the library flushes every live writer at an exit with status 0, in any language. Python's `atexit` was not used, since a later handler may add keys.
Nothing else in the library gathers what a call has accepted.

**Test.** `test_a_task_that_exits_with_0_has_stored_its_keys`.

**Cost.** A lock in each call of a writer. A program that leaks a writer whose keys cannot be stored now exits with 1.

**Limits.** `_exit` runs no code, and ends the forked children of `multiprocessing`. A writer that another thread is calling is left alone, and so is one in a program's own `PageArray`, which may be gone.

[One rule](../whole-tables.md#what-it-removed) has since replaced this fix and its tests.
