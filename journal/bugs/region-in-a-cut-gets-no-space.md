# A region that was made in a short cut got `no_space`

**Found by** the independent check of a7e4860's promises. The pool had room.

**Cause.** The room of servers that were out of reach did not count.

**Fix.** It was made in the work for 0.3.0. A region that would fit on those gives `unavailable`.

A later check got `no_space` in 16 of 31 tries where two servers reached the directory, and were kept apart for a cut between them. Those now count as out of reach too.
To call every failure of the placement `unavailable` would have been shorter, but a pool whose last room lies on one server would then say so for ever.

**Tests.** `Judging.ARegionThatWouldFitOnServersOutOfReachIsUnavailable` and `Spreading.SoIsOneThatNeedsTwoServersWhichACutKeepsApart`.
