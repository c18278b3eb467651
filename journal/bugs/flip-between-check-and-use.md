# A bit that flipped just after its check gave a wrong result

**Found by** reading, in the search for a third way in which one flipped bit lost a page.

**Cause.** A small operation checked its sectors in the store, and then read them there again. A flip in between went into the result of `read_range` or of an addition. The new checksum then fitted neither copy,
so the backup asked for the page, and got it damaged. The gap is some nanoseconds, or as long as a stall that begins in it.

**Fix.** `PageStore::copy_if_sound` copies the sectors and checks the copy, and the operation uses only that. To check after the use would need no copy, but it misses a bit that flips back.

**Test.** `FlipDuringTheCheck` lets a frame straddle two of the system's pages, and flips the bit from the fault that the second one raises.
