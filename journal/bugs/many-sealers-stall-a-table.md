# Hundreds of sealers stalled a table

**Seen as** none of 400 tasks sealing a table of two million keys within 30 s, on four cores.

**Cause.** A merge has about 30 shares at that size. Once the tickets had gone round, each further task did an unfinished share again, in case its task was dead. So all 400 worked, and their writes conflicted. Each doubling began that anew.

| Option | |
|---|---|
| Wait once the tickets have gone round | Readers that want other partitions use tickets up too, so a task could wait for work that nobody has |
| Back off after a conflict | Each task has done a whole share by then |
| A claim for each share, which is taken over when nothing moves (chosen) | One more write for a share |

**Fix.** `claims.cpp`. A takeover raises the claim, so only one of those who wait gets it, and the wait doubles. A table that has not been adopted has no room for claims, and merges as before.

**Cost.** A round trip for each share. The successor of a task that died in a merge waits 32 ms for each share that it held.

**Test.** `TableClaims.OfManyTasksOneTakesAShareAndAnotherTakesItOverIfThatDies`. The case of 400 processes passed in 6 s, with the start of its pool and its tasks.
