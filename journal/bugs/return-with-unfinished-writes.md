# A server that came back with many unfinished writes was evicted again

**Found by** an independent test of the fix for [the last server's newest pages](one-copy-unreadable.md), with 261,000 runs and 16,000 unfinished writes.

**Cause.** The retained copy searched all its unfinished writes for each run that it freed, and did so for a whole view in one turn.

**Fix.** It keeps them by page, and looks only at those in the run. There is no cost.

**Test.** `UnfinishedWrites.DoNotSlowTheFreeingOfOtherRuns`. `LoneSurvivor` covers what the writes are kept for.
