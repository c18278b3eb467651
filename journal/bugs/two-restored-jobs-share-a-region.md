# Two runs of `assemble --restore` shared a region

**Found by** reading, and then shown by a test. One job's `--min-count` held for both, and the first to end dropped the
other's region.

**Cause.** Two restores of one checkpoint under one name both succeed, as parts must. The job looked for a rival only
before its restore, and only among finished regions.

**Fix.** After its restore a job claims the region, by a conditional write of the region's id and its own into the job's
description. The loser gives `exists`, and drops nothing.

**Cost.** One write. If a region in another pool gets the very id of the one that was saved, it seems to be claimed, and must be
dropped and restored again.

**Test.** `test_of_two_jobs_that_restore_at_once_one_gets_the_region` in `tests/interfaces/test_assembler.py`.
