# An exit in a `with` block drops a writer's keys (open)

**Found by** the tester of clients and connectors. A task with a daemon thread left the block by `sys.exit(0)`. It exited with 0, printed nothing and stored 0 of 1,000 keys, in 2 of 2 runs. So did one with a bare global writer.

**Cause.** By reading: `Writer.__exit__` leaves the flush to the destructor. The thread's frame keeps the globals of `__main__`, so that never runs.

**Fix.** None was tried, and no test shows it yet. Try a flush in `__exit__` after `SystemExit`, and of live writers at exit.
