# A server that joined the larger of two zones got nothing

**Found by** a review of 0.3.0. With four servers in one zone and two in another, a fifth in the first stayed empty, and rebalancing was idle.

**Cause.** Every server was measured against the pool's mean. A zone holds one copy of each page, so all servers of the large one were below that mean.
A move between two of them did not lessen the pages outside the band, and a move from the small zone would have brought two copies into one.

**Fix.** A zone with more than half of the memory is due half of the copies, and the rest share the other half: `EvenFullness`. Only one zone can be so large.
A mean for each zone would be simpler, but would never fill a new zone. In the test, five servers end within 5% of 200,000 copies, where the new one had none.

**Cost.** Pools with no such zone are balanced as before.

**Test.** `Spreading.AServerThatJoinsTheLargerOfTwoZonesGetsItsShareOfThatZone`.
