# After a kill in a commit, every save needed room for three checkpoints

**Found by** the tester of the operator's tools, on a disk with room for 2.25. The save was killed while it removed the old files.

**Cause.** Only the next commit removed what was left, and no save could get that far.

**Fix.** Each part begins by removing the old checkpoints inside any commit folder. No manifest can name those.

A kill a moment earlier is [a bug of its own](killed-commit-needs-room-for-three.md).

**What failed.** A part that found the disk full took the right to commit, waited for twice its timeout, and removed the subfolders
that the manifest did not name. That was written and given up: on a mount that shows an old manifest for longer, it
removes the only checkpoint, even with no kill. A save that fails and says so is the lesser harm.

**Cost.** None.

**Test.** `Interruptions.ASaveFirstRemovesTheOldFilesThatAKilledOneWasRemoving`.
