# Drains and repairs filled a small zone past its reserve

**Found by** the tester of the operator's tools. After a drain, stall or restart in the large zone, a crash in the small one stopped writes, and `restart --all` blocked itself.

**Cause.** Only rebalancing and new regions spared [that reserve](../small-second-zone.md). Drains and repairs parted every page that they touched.

**Fix.** They spare it for a page that was in one zone already, unless it has no other place.

**Limit.** A zone counts as small only while the other could hold everything without its absent server, and keep its own reserve.

**Test.** `SecondZone.ASmallOneKeepsItsReserveThroughADrainAndARepair`.
