# A task that was rerun after its table was dropped made an empty one

**Found by** the independent test of hash tables, beside [the same for an expiry](rerun-remakes-an-expired-table.md).

**Cause.** The directory remembered no drops. The first fix barred each job but the dropper's, which left out the usual case: the job's last task drops the table, and a task is rerun.

**Fix.** The directory is told which clients use a region as a table, by `create` or `open`. Once there are two, a drop bars the name to their jobs and to programs with no job.
One client's table holds only what its own rerun adds again, so a script that fills and drops one table for each sample goes on working.

| Also wrong in the first fix | Now |
|---|---|
| It gave two stored fields of the released level 5 another meaning | They are as released. Drops are a new record of level 6. An expiry at level 5 is stored with no job, which 0.5.0 also reads as "bars all" |
| It kept a table's last 16 jobs, and each task of a Slurm array has its own | The seventeenth makes the bar hold for all |
| Another job's table of that name lifted the bar | Only `region create` and a restore do |
| It forgot the 4,097th drop back, however recent | 65,536 are kept, and each bar for a week at least. A pool that drops tables faster than that refuses new ones |
| A job could not go back to its checkpoint if it had made a table since | A restore lifts the bars on what the region's jobs made while it existed. The manual has every task run again then, and an empty table is right for that |

| Not chosen | Why |
|---|---|
| Count every open of the region | `region drop` and a save open it too, so one task's loop would be refused |
| Bar a shared table's name to all | Next week's run, as a new job, cannot be a rerun |
| Fold old bars into a Bloom filter | It never forgets, and so in the end refuses every name |
| Lift all of a job's bars at any restore | A job that restores a reference table as it starts would have none |
| Lift only what was made after the save | The directory is not told of saves |

**What remains** is [open](new-job-remakes-a-dropped-table.md). Among it, a rerun that comes over a week *and* over 65,536 drops late is taken for a new job. A pool stores no drop until it is at level 6.

**Cost.** One commit when a second client or a further job joins a table, and about 40 bytes of the directory's table for each drop. Making a region searches those records.
Several tasks that use one name for sample after sample are refused. That was unsafe before too, since a late rerun joined the next sample's table.

**Tests.** `LostTables.*`, `RoomForDrops.*`, `LostTablesAtLevel5.*` and `test_a_table_that_two_tasks_shared_is_not_made_again_after_their_own_drop`.

A model that had not written them compared those with `ExpiredTables.*`, which they replaced. Each old refusal is still asserted, and more. The exception is `DropsDoNotCrowdThemOut`:
by the new rule, drops do crowd out an expiry that is a week old. No test pinned that week, so `NewOnesAreRefusedRatherThanARecentDropForgotten` now dates its drops six days away.
