# A task that was rerun after its table had expired made an empty one

**Found by** reading, in the independent test of hash tables. The task exited with 0, and the other tasks' counts were missing.

**Cause.** `create` makes the table or joins it. A rerun task and the first task of a new job made the same calls, on a pool in the same state.

**Fix.** The directory stores each region's job, and keeps the name and job of one that expires. A table's `create` is then refused, unless both jobs are known and differ.
Any new region of that name ends the record, so a restore does, and so does `region create`, whose one page the table then takes.

| Not chosen | Why |
|---|---|
| `seal` checks that every writer has been there | A table does not know how many of its 4,096 numbers are meant |
| Refuse an expiry for tables | It is the only way to free a dead job's table unattended |
| Bar the name only to a job that is known to be the same | A program with no `PAGEPOOL_JOB` would still count wrongly |
| Record only regions that a table made | A restored table has its expiry again, and no table made it |
| Record drops too | A program may drop its table and make it again, and whoever drops one means its contents to go |

**Tests.** `LostTables.*`, and `test_a_table_that_has_expired_is_made_again_only_on_purpose`.

**Cost.** It needs format level 5, and up to 4,096 records in the directory's table. A job with no `PAGEPOOL_JOB` that leaves its table to expire now fails at its next run, until somebody steps in.
