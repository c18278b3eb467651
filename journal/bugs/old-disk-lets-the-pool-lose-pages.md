# An old parked file let the pool lose pages

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After a power cut one server mounted the disk of an earlier cut, and a partner's disk was late. 16% to 30% of the pages were lost, with both current files sound.

**Cause.** Any parked file counted as back, so the stop ended, and both newcomers buried their predecessors.

**Fix.** The directory [holds the `Join`](../burial.md) while the missing copy may be the last.

**Test.** `Heirs.OldMemoryDoesNotBuryTheLatestWhileThePartnerIsAway`.

**Cost.** A true double loss needs `declare-dead`.
