# A client that missed a growth cannot save (open)

**Found by** the author of [the fix that leaves it](saves-that-needed-a-directory.md).

A client that is cut off as a region grows misses the news, and needs a directory to save it.

**Test.** `make open-bugs BUGS=cut-off-growth-blocks-a-save`.
