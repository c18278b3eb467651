# A resumed save published a damaged file, and deleted the sound checkpoint

**Found by** the independent check of a7e4860. One bit of an interrupted save was flipped. The rerun said "Saved", and
`--verify` then gave `corrupt`.

**Cause.** A file counted as saved if it had the right length.

**Fix.** Every file is read back from the disk after the last part has begun, and before the manifest names it. A part
reads each file before it gives it its name. The last part reads its own, and all that were there at its start, just
before it commits. It saves a damaged one again itself, since any part can make any file from the plan.

Having each part check its own old files is not enough: when all are run again together, the last can commit before
another has looked. Having the last part read everything is simpler, but then a save in 64 parts takes as long as one
machine needs to read all of it. So this fix missed another part's file that goes bad while the last part is running.
[A later one](file-goes-bad-while-the-last-part-waits.md) has the last part read everything after all.

**What failed.** The first version called `progress` after each block that it read. A test of the Python package writes
a page in that function and counts versions, so it is now called only between blocks.

**Cost.** One read of each file. Saving 512 MiB took a median of 506 ms against 401, in five turns on a busy machine.
The last part of a save that is resumed, or whose parts run one after another, reads all earlier files alone.

**Test.** `DamagedSaves`, and `Histories`. The latter caught each of three planted bugs: trusting damaged files, an id without
the region's, and no last look at the sums.
