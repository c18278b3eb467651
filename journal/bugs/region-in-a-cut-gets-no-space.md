# A region that was made in a short cut got `no_space`

**Found by** the independent check of a7e4860's promises. The pool had room.

**Cause.** The room of servers that were out of reach did not count.

**Fix.** It was made in the work for 0.3.0. A region that would fit on those gives `unavailable`.

**Test.** `Judging.ARegionThatWouldFitOnServersOutOfReachIsUnavailable`.
