# A table is sealed without a failed task's keys (open)

**Found by** the independent test of the writers' ledger, on real processes.

| One of two tasks fails | `seal` and `scan` give |
|---|---|
| `count_kmers` is killed while it reads, which it does before it takes its writer | 70,000 of 140,000 k-mers |
| The manual's loop raises an exception | 70,000 of 120,000 keys |

A barrier that ignores statuses is enough, such as the shell's bare `wait`.

**Cause.** [Finished means flushed](../writers-ledger.md#debts), and an unused number owes nothing. Python flushes a writer that it frees after an exception, where C++ does not.

**Software can end it.** The manual's loop already sets `writers` to the number of tasks. A writer could say that its input has ended, and a seal could require that of each number.
That would also end most of [the tables that are made anew](new-job-remakes-a-dropped-table.md). It was not tried.
