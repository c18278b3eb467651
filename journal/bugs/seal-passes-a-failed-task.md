# A table is sealed without a failed task's keys

**Found by** the independent test of the writers' ledger, on real processes.

| One of two tasks fails | `seal` and `scan` give |
|---|---|
| `count_kmers` is killed while it reads, which it does before it takes its writer | 70,000 of 140,000 k-mers |
| The manual's loop raises an exception | 70,000 of 120,000 keys |

A barrier that ignores statuses is enough, such as the shell's bare `wait`.

**Cause.** [Finished means flushed](../writers-ledger.md#debts), and an unused number owes nothing. Python flushes a writer that it frees after an exception, where C++ does not.

**Fix.** A table [needs every share's writer to finish](../whole-tables.md). `TableWholeness.NeedsEveryWriterToFinishWhetherItHasBegunOrFlushed` and
`test_a_task_that_ends_unfinished_is_named_until_it_is_run_again` check it.
