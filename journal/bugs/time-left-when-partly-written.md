# The time left was far off for a partly written region

**Found by** the independent check of a7e4860's operator's tools, with the last quarter of a region written.

**Cause.** The forecast went by how fast copies left the table. Unwritten ones leave almost at once, so it depended on which kind had moved lately.

**Fix.** It divides the pages that the server still holds by the speed at which pages are sent. Only while none is sent does it go by the table.

**Wrong guess.** The first test let the stage's shards keep to a rate. They pay for a whole run at once, so over five seconds their speed means nothing.

**Cost.** None.

**Test.** `Drains.TheTimeLeftCountsOnlyWrittenPages`. The case's worst forecast was then 1.5 times off.

## Again, when the unwritten pages come first

**Found by** draining at 5 MB/s, on 0.3.0, with only the last quarter of a region written. One run in three showed it.

**Cause.** The speed was the pages sent in the last ten seconds. Unwritten pages send nothing but do take commits, so after a stretch of them the speed was far too low.
On the stage, the first forecast was 15 times too long.

**Fix.** Time in which copies leave and nothing is sent counts for the unwritten pages, and the rest for the written. Each kind is forecast at its own speed.

**Cost.** None. A first test followed a whole drain on the stage and was still out by two, because a pretended shard counts a backup's pages only when all have gone.

**Test.** `Spreading.TheTimeLeftOfADrainLeavesUnwrittenPagesOutOfItsSpeed`. On real processes the worst forecast was then 1.4 times off.
