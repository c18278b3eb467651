# An empty server got a copy of every page of a new region

**Found by** restarting one of eight servers on 0.3.0, and making a region before it was refilled. Its share was 25%.

**Cause.** Each extent went to the emptiest server. That also took the room of a replacement that had been accepted.

**Fix.** A server that lags by more than an extent gets at most 1.25 times its share of the region, and one extent. The share goes by its zone, as in
[rebalancing](larger-zone-gains-nothing.md). A replacement keeps the room for what has yet to set out. Both limits yield to zones and to the bound on partners.
The first is dropped if some server has no room for its share: the others would fill up, and the last room might be in one zone.

**Cost.** Rebalancing now copies the pages that the empty server used to get unwritten. Evenly filled pools are placed as before.

**Test.** `Spreading.AnEmptyServerGetsLittleMoreThanItsShareOfANewRegion`, `AnEmptyServerOfTheSmallerZoneGetsItsShareOfThatZone` and `ANewRegionLeavesAReplacementTheRoomThatItNeeds`.
