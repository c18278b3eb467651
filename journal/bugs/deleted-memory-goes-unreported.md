# Deleted memory files went unreported

**Found by** an independent test of lasting memory, on real processes.

**How it showed.** Running servers' files were deleted, as at a logout. `status --check` passed, and a kill of both processes lost their pages.

**Cause.** Servers noticed, but only `restart` heeded it, and could not tell it from `--memory-dir none`.

**Fix.** Reports carry `Keeping::is_deleted`. `status` names those servers, and its check fails.

**Test.** `ParkedPool.FailsItsCheckOnceMemoryFilesAreDeletedButParksThem`.

**Cost, and what is left.** Linux cannot give a deleted file a name again, so the operator must drain and start each such server. No metric shows it.
