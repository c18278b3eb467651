# A region that was made in a stall got `no_space`

**Found by** a check of the promises of 0.3.0: one of two empty servers was stopped, and a region of one page was made a second later.

**Cause.** The choice between `no_space` and `unavailable` counted only members, so it was right only until the eviction.

**Fix.** It counts every server that is neither drained nor declared dead.

**Cost.** While a server is gone for good and not yet declared dead, a region that needs its room gets `unavailable`.

**Test.** `Spreading.ARegionThatWouldFitWithAnEvictedServerIsUnavailable`.
