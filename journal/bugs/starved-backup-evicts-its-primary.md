# A healthy server is evicted beside a backup that is short of memory

**Found by** the simulator's [check of each eviction](../eased-tests.md), in 2 seeds of 70,000. At commit 30067c05, built with Clang, seeds 1016177 and 1027102 end with `was evicted with no fault`.

**Cause.** In both, a backup had no memory for a write. It closed its link, so that the primary would send the write again, and did so each time. The primary came to suspect it, and the judge saw a cut link.
It blames the end with more bad links in the last minute, or else the accused, and so could choose the primary. Nothing told it why the link broke.

**Fix.** A backup that has dropped a write within the grace says so in its `Report`, and the judge blames that end first. The same goes for one that is too far behind the table to hold more writes.

Keeping the link open was considered and not built. Nobody would then be evicted, but every write to that backup would stay in doubt for as long as it had no memory.

**Tests.** `Judging.ABackupThatDropsWritesIsBlamedThoughItsPrimaryHadMoreBadLinks` and `ShortOfCells.ABackupThatDropsAWriteSaysSoForAWhile`.

**Cost.** One field of `Report`. A server of 0.4.0 does not send it.
