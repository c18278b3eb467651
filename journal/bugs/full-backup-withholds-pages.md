# The pages written last stayed unreadable beside a full backup

**Found by** an independent test of the fix for [the last server's newest pages](one-copy-unreadable.md). One of three full, overcommitted servers was killed just after some writes. Those pages
gave `retry`, and `status` counted none.

**Cause.** The survivor adopted unfinished writes only with no `incoming`. Here it had one, which refused each page for lack of room.

**Fix.** It also adopts them once their copy has been refused, and counts them as unavailable until then.

**Cost.** The adoption starts the run's fill again, once.

**Test.** `LoneSurvivor.AdoptsAWriteForWhichItsNewBackupHasNoRoom`. The search `adoption` now adopts beside an `incoming` too.
