# Many tasks that grew one region jammed all region calls

**Found by** the tester of limits at full size. With a `directory_timeout` of 1 s, 142 to 371 of 2,560 tasks succeeded in 20 s, and another job could make no region.

**Cause.** Each queued call cost a commit even if it changed nothing, so retries came faster than the queue emptied.

**Fix.** Up to 256 such calls share a commit. All 2,560 tasks now succeed. Calls that have timed out still stay queued, but cost as little.

**Test.** `Growing.CallsThatChangeNothingShareACommit`.
