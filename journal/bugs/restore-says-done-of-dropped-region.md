# A part of a restore said `complete` of a dropped region

**Found by** the independent check of a7e4860, with a stall on the way to the directory.

**Cause.** A region that was not among the unfinished restores was taken for finished. A dropped one is not among them
either.

**Fix.** It says `complete` only if the region's id is among those that can be opened, and otherwise gives `no_region`.
A region that is dropped between two parts, while none runs, was [a bug of its own](restore-parts-all-exit-zero.md).

**What failed.** The first tests stopped the command under strace after each send in turn. They passed without the fix,
for a reason that was not traced, and gave way to a relay that holds the very call.

**Cost.** One more call, in a part that finds the work done.

**Test.** `RestoreRaces.APartWhoseRegionIsDroppedAsItEndsDoesNotSayComplete`.
