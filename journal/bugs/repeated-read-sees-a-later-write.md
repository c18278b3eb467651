# A loop on `run` gave a read that saw its batch's later writes

**Found by** the random programs of the tester of the core, with timeouts under a millisecond, in 8 of 3,418 batches.

**Cause.** `run` repeats a read that had succeeded. If it then failed, it took its place behind the batch's older failures, and a write passed it.

**Fix.** Such a read or conflict gets a turn before all others.
The first version left out one that lay behind any failure, and 42 of 7,064 batches still showed it, since that failure can be another read. With that mended, none of 6,572 did.

**Test.** `Doubts.AReadThatFailsOnlyInARerunStaysAheadOfItsBatchsFailures`.
