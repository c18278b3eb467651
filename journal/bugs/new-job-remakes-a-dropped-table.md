# The bar on a dropped table's name has gaps

**Found by** the independent test of the writers' ledger, on real processes.

| Steps | Result, with status 0 |
|---|---|
| One task of four fails, a cleaner drops the table, and that task is submitted again under a new id | 35,000 of 140,000 k-mers |
| Tasks with no job run in turn, and the table is dropped after the first | 90,000 of 120,000 keys |
| A job restores a reference, fills a table and drops both. The next job restores the reference, and a task of the first is rerun | 30,000 of 120,000 keys |
| A job's table is dropped, the next job makes one of that name, and the first job's reader is rerun | It has the second job's counts |

**Cause.** [The bar](rerun-remakes-a-dropped-table.md) guesses from a job's name whether a call is a rerun. Slurm gives resubmitted work a new id, which is why an expiry bars all.
A restore lifts the bars of whoever last had the region, whoever restores it. Only making a table is barred, and not joining one.

A rerun that is a week and 65,536 drops late passes too. That is by reading. It takes only plain use, and software could refuse it, so it is not outside the fault model.

**Fix.** [A table answers only once every writer has finished](../whole-tables.md), which needs no memory of drops. A reader names its input, which ends the last row.
`test_a_table_that_is_made_anew_after_a_drop_is_never_whole_without_every_task` and `test_a_reader_is_refused_the_next_table_of_that_name` check it.
