# A failed restore let a task make an expired table again

**Found by** the tester of agents, batches and NBD, who read the fix for expired tables. The rerun exited with 0 and counted 100 keys of 300.

**Cause.** The directory forgot the expiry when the restore began, and a restore that fails drops its region.

**Fix.** It forgets when the restore ends.

**Cost.** None.

**Test.** `LostTables.OnlyARestoreThatEndsLiftsTheBar`.
