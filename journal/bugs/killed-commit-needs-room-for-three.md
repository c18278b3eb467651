# A kill around the replacement of the manifest left a third checkpoint

**Found by** the fix of [a kill a moment later](killed-save-needs-room-for-three.md). On a disk with room for two checkpoints, no later save could finish.

**Cause.** Between the renames to `.pages` and the move of the old subfolder there are two whole subfolders. Only the manifest told which was the leftover, and a mount may show an old one.

**Fix.** The commit folder tells too. It gets the manifest before the renames, and then a note of its checkpoint. A later save that can rename that manifest away has proof that it was never
published. If the manifest has gone and the folder's shows that checkpoint, the others are the leftovers. Either way they are moved into that commit folder, which fails once a later commit has begun.

**What is left.** A commit that finds `.pages` files leaves no note, since it cannot prove that they were never published. So two kills at that moment, with the region unchanged
between them, still leave a subfolder. So does a disk's error there. The next save then fails and says that the disk is full.

**Not chosen.** Finishing the killed commit is as safe, but would change the folder's checkpoint after a job had restored the older one.

**Cost.** Two `mkdir`s for each save. The manifest is now synced before the renames, and the test of the order of syncs says so.

**Test.** In `Interruptions`: `AfterAKillAtAnyRenameTheNextSaveNeedsRoomOnlyForTwo` and `AnOldManifestInACacheCostsNoPagesAfterAKillAtAnyRename`.
