# A shard forgot where pages had gone while there was no directory

**Found by** reading, during the work on [stale layouts](idle-host-without-directory.md). It was shown on one shard in a unit test, and not on a running pool.

**Cause.** A shard named the new place of pages that had left it for one to two minutes, and then left clients to ask the directory. That time also ran while there was none, so a client that had missed a move could not find the pages.

**Fix.** The minute begins again for as long as the shard has no directory. No page moves meanwhile, so the record does not grow.

**Cost.** None.

**Test.** `PagesThatLeft.AreForwardedForAsLongAsThereIsNoDirectory`.
