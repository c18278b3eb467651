# A save had no room to replace a damaged file

**Found by** a tester of the operator's tools, on a disk with room for 2.2 checkpoints. Part 1's file went bad before part 2 ran, and every rerun found the disk full.

**Cause.** The new copy was written beside the damaged one.

**Fix.** A damaged `.saved` file is removed first. No manifest names it.

**Cost.** If the new copy fails too, that file's own part must run again.

**Test.** `Interruptions.ADamagedFileMakesRoomForItsNewCopy`.
