# Many tasks that grow one region jam all region calls (open)

**Found by** the tester of limits at full size. With a `directory_timeout` of 1 s, 142 to 371 of 2,560 tasks succeeded in 20 s, and another job could make no region.

**Cause,** by reading. Each queued call costs a commit even if it changes nothing, and calls that have timed out stay queued.

**A fix to try.** Answer such calls together, and drop those that have timed out.
