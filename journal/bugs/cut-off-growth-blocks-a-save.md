# A client that missed a growth cannot save (open)

**Found by** the author of [the fix that leaves it](saves-that-needed-a-directory.md).

A client that is cut off as a region grows misses the news, and needs a directory to save it.

The tester of the operator's tools found that the grower itself cannot save if the directory stops in mid-growth: 7 runs of 12, and 5 with 0.4.0. The save fails with `unavailable`.

**Test.** `make open-bugs BUGS=cut-off-growth-blocks-a-save`.
