# Two opposite flips in the index hid a page

**Found by** writing the case for `unchecked-bits`, which had been listed only as a crash.

**How it showed.** In one chunk's bitmap, a written page's bit was cleared and an unwritten one's was set. The written page then read as zeros, with `ok`.

**Cause.** The bitmap was checked only by its count of bits, which such a pair leaves as it was.

**Fix.** It has a CRC too, and is made anew from the stamps if either differs.

**Cost.** A CRC of 64 bytes in each look-up, which was not timed, and 8 bytes for each 512 pages. The memory file is unchanged.

**Test.** `FlippedBits.NoOppositePairInAChunksBitmapHidesAPage`.

**Left.** Flips in the index's pointers, or the same flip in two of a chunk's three numbers, are [left to ECC](unchecked-bits.md).
