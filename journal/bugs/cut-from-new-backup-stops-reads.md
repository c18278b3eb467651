# A survivor that could not reach its new backup answered no read

**Found by** an independent test of the unreleased 0.3.0, in two forms. In a pool of two the link between the servers was cut for good, or was cut while one refilled the other. The server
with every page failed every read for as long as the cut lasted.

**Cause.** A survivor reads under the grant of its `incoming`. With no other place for the copy, the leader left the unreachable shard in that role, and it evicts for a cut only where the two
hold whole copies. In the second form the role had been cleared until 842fa57, which keeps the partial backups.

**Fix.** The leader dismisses an `incoming` that its survivor has suspected for two graces. It stays a partial backup, and the survivor goes on as one with no backup. The survivor keeps sending it
heartbeats, so it stays suspected and is not appointed again until the link works.

**What is left.** Reads fail for those two graces. A survivor that suspects more than four partial backups keeps the last.

**Cost.** The run is `solo` unless it had a witness, so the survivor's crash then needs an operator. The dismissed shard gets no other copies while it is suspected.

**Test.** `Solo.BeginsAgainWhileTheOnlyPlaceForABackupIsOutOfReach`, `LoneSurvivor.GoesOnWatchingADismissedBackup` and the search `dismissal`.
