# A resumed save held the pages of a region that had been dropped

**Found by** the independent check of a7e4860. A save was killed, the region was made again with other bytes, and the
next save verified and restored with 4,335 of the old pages in it.

**Cause.** Unfinished work was matched by name, size and sums. A CRC is linear, so ordinary pages give the same sum of
checksums whatever their bytes.

**Fix.** The checkpoint's id, which names the folder of its files, is a hash that covers the region's id. That left a
pool that is made again and draws the same id, and an etcd that is restored from an old copy and repeats one. So it also covers the id's
[issuer](region-handle-after-etcd-restore.md), which for a region from before format level 3 is only the pool's life. Those two were found by reading.

**Cost.** None. The format is unchanged.

**Test.** `Plans.RegionsWithTheSameSumsShareNoFiles`, `PlansInAPool.AreNamedAfterTheTermThatMadeTheRegion` and `Histories`. The first script waited for a file that no longer
exists, and passes once it waits for `1.saved`.
