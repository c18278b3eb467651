# A queue that puts its failures at its end can reorder a page's writes (open)

**Found by** the tester of [requeued-failures-never-run](requeued-failures-never-run.md). Under faults, 42 of 237 queues had a mismatch of order or version. Some of those may be the checker's mistake. It reported no write that landed twice.

**Cause,** from traces and reading. A batch ends when a call takes all that is left. If that call has a page's second write and then a copy of its failed first, and the copy fails again, the next copies form a new batch in that order. By reading, it was so before that fix too.

**Not tried,** for lack of time.

**Test.** None.
