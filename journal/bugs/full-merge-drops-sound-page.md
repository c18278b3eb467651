# A merge whose primary was replaced freed the only sound copy

**Found by** the independent check of 0891cfe, with two full servers. The backup had a flipped bit and a small write that the primary had not finished. The primary stalled, and the backup crashed.

**Cause.** The primary's retained copy kept that write as patches, and its sound page passed to its successor. The page was handed back only when a damaged one was about to replace it. The successor
was full and lost the merge before that, so the retained copy could no longer make the later version.

**Fix.** At its eviction, a primary makes the whole page of each unfinished write. Nothing then depends on where the older page is, and the handing back is gone. That takes at most 64 MiB for a shard, as
whole writes always did. See [the last sound copy](../last-sound-copy.md).

**Test.** `DamageUnderSmallWrites.ItStillDoesOnceThePageHasPassedToItsSuccessor`.
