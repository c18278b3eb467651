# A task that was rerun after its table was dropped made an empty one (partly open)

**Found by** the independent test of hash tables, beside [the same for an expiry](rerun-remakes-an-expired-table.md).

**Cause.** The directory remembered no drops.

**Fix.** It notes the last 16 jobs that call a table's `create`. A drop bars them all but the dropper's own. Drops have 4,096 records of their own, so they push out no expiry.

**Left open.** A task with no job, or whose own job dropped the table. It makes the same calls, on a pool in the same state, as a script that fills and drops one table for each sample,
which works in 0.4.0. Below level 5 nothing can be stored.

**Cost.** One commit when a further job joins a table. A job whose table an operator drops needs `region create`, or another job's name, to begin anew.

**Tests.** `ExpiredTables.ADropBarsEachJobThatHasUsedItButTheDroppers`, `ExpiredRegions.DropsDoNotCrowdThemOut` and `test_a_table_that_was_dropped_under_a_job_is_not_made_again_by_it`.
