# A large cache grew after its regions were dropped

**Found by** the tester of sealed caches. An agent with `--cache 32GiB` had cached 64 MiB. In the 45 s after the drop, its memory rose from 122 MiB to between 186 and 241.

**Cause.** The sweep went through the whole cache at 1 GiB a second, and reading an untouched label allocated it.

**Fix.** It visits only the stretches that have ever had a page.

**Left open.** Labels are never released, and take up to 0.8% of the cache's size. A cache that has been full is still swept at 1 GiB a second.

**Test.** `PageCache.ASweepPassesOverWhatWasNeverUsed`.
