# The backup of a merge could hold two copies of a run, past its memory

**Found by** reading, in the independent check of a7e4860. It is reproduced in a unit test, and has not been shown on real processes.

**How it showed.** A server that had come back became the `incoming` of a merge, and its retained copy was not one of the sources. Each page that it was sent took a new frame, even when the shard was full.

**Cause.** A full shard accepts a page that replaces a retained one, since that is freed at once. But the backup of a merge reuses only sources, and so freed nothing in any other retained copy until the merge ended.

**Fix.** Such a copy is still not reused, but its page is freed when one as new is stored. Its write records of that page go too, since the primary's came in the same chunk. To refuse the pages instead would
have left a full pool's merge with no backup for good. It costs nothing.

**Test.** `Resume.ACopyThatTheBackupMayNotReuseStillMakesRoom`.
