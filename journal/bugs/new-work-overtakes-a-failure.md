# New work overtakes a failed write

**Found by** the author of [the fix that leaves it](parted-failures-reorder-writes.md).

New work that a program runs ahead of a failed write lands before it.

**We first held that no fix is possible.** Take these calls: a write of 1 fails with no effect, a write of 2 is run, and the first is run again. One program means 1 to come first. Another has two threads or two
tasks with no order between them, or sets a flag and retries until that works. The library gets the same calls from both, and any thread may make them.

| Rule | What it breaks |
|---|---|
| Hold the 2 back until the 1 has landed | A program that has given up the 1 can never write the page again |
| Hold it back once | This program's loop runs it again, and the order is as before |
| Refuse the 1 | The second program, which is correct and follows the manual |

Each write takes effect within its own call, so the page's history is linearizable. A program that needs the order gives both writes to one call.

**Fix.** The third rule, by [permits](../order-by-permits.md). The argument showed that no rule suits both programs, but their costs differ. The second program gets an error that says what to do.
Without the rule, the first got a wrong value in silence.

**Tests.** `Overtaking.NewWorkGetsALoneFailureRefused`, the three after it, and `test_retry_never_puts_old_bytes_over_newer_ones`.
