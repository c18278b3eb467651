# The bar on a dropped table's name has gaps (open)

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

**A way out,** not tried: [a seal that requires every writer](seal-passes-a-failed-task.md) needs no memory of drops. It would not end the last row.
