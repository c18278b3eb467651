# A small write was acknowledged on a partial backup's damaged copy

**Found by** the independent check of 0891cfe. A bit flipped on a primary whose backup was away. After the mend, an addition gave `ok`, the primary crashed, and the page was `corrupt`.

**Cause.** The fill had sent the page marked as damaged. The partial backup applied patches to it, since it checked the whole page only every 64 versions. So the new version was sound on the primary alone.

**Fix.** An `incoming` checks the whole page before each patch, and asks for the page if it is damaged. So does a whole backup that has found the page damaged. That costs a checksum of 4 KiB
for each small write, only while its run is being filled. See [the last sound copy](../last-sound-copy.md).

**Test.** `SmallWritesAtBackup.APartialBackupPatchesNoDamagedPage` and `DamageElsewhereThatItKnowsOfMakesItAskForThePage`.
