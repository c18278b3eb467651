# A read waits behind another guest's flood

**Found by** the tester of the agent.

**Seen.** Eight guests read a region in batches over 1 Gbit/s. A quarter of a ninth's single reads of that region gave `retry`.

**Cause.** The agent held a read back behind a like one that was only in line. So it waited out the flood's turn, and only then joined the line.

**Fix.** Only a read that was sent holds others back. In a line each read has its own guest's turn, and the first to leave takes the like ones along, so a hot page is still read once for many.
They all came before that attempt was sent, so its answer is new enough. Now none of 432 reads fails.

**Cost.** Each waiting read has an entry in the line, where up to 64 had one.

**Test.** `SharingReads.OneKeepsItsOwnTurnAndTakesALikeReadOfAFloodAlong`.
