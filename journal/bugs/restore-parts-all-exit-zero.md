# All parts of a restore succeeded though its region was dropped between them

**Found by** reading, in the independent check of a7e4860. Part 1 of 2 ended, the region was dropped, and part 2 made it
again. Both exited with 0, and the region could not be opened.

**Cause.** Parts may run in any order, and only read the folder. The drop left no trace, so part 2 saw exactly what it would
as the first of a new restore.

**Fix.** The table remembers the name and checkpoint of a restore that is dropped unfinished, until it is finished. A part that finds that does its share, waits
while others add pages, and then restores what is missing. So it succeeds only with the region open.

| Not chosen | Why not |
|---|---|
| Part N waits for the others or fails, as in a save | It breaks programs that run the parts in another order, as release 0.2.0 allows |
| The next part fails | That also fails the usual way to begin again: drop the region and run every part |
| The table remembers which parts were done | It takes a commit for each part of every restore, and the next run may have another N |

**Cost.** A stored change at format level 3, so a pool at level 2 behaves as before. The table keeps 1,024 of them. Each part that ends before the whole makes one more call. After a drop, parts
that run one after another wait 2 s, and the first then does all the work. So one late part undoes a drop in full.

**Test.** `Restores.APartThatFollowsADropRestoresWhatTheDropTook`, the test after it, and `Logs.ADroppedRestoreIsRememberedUntilItIsFinished`.
