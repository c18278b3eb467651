# New regions put off a planned restart

**Found by** a tester of size, as a lead: while regions of 60 TB came and went, no server had restarted after 60 s.

**Cause.** A server restarts once it has no primary, and `RegionMaker` went on giving it new ones. [Hiding half-made ranges](../ranges-in-use.md) would have made that worse, since they can no longer swap as they are placed.

**Fix.** A server that is handing over gets the backup of each new range that it shares.

**Test.** `UnfinishedWork.AServerThatHandsOverItsPrimariesGetsNoNewOnes`. The tester's run was not repeated.

**Cost.** None for the pages: the server takes primaries back after its restart, as before.
