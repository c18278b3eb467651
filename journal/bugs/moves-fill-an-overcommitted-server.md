# Moves for zones, hot spots and split extents could fill an overcommitted server

**Found by** reading the fix of [the same bug in moves for fullness](rebalancing-fills-the-new-server.md). A test then gave a server in a new zone more written pages than it has memory.

**Cause.** Only `Fullness` weighed written pages.

**Fix.** `Round::pages_that_fit` bounds the other three. Once a shard has reserved more than its memory, they fill it to 90% at most. A move for zones is cut to fit.

**Test.** `SecondZone.PartingCopiesDoesNotFillAnOvercommittedServer`, `Balancing.HotPagesDoNotGoToOvercommittedServersThatAreNearlyFull`.

**Cost.** If every other server is that full, a hot page stays where it is, and so do copies that share a zone.
