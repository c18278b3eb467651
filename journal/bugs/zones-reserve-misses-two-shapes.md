# One crash stops writes in two shapes of pool (the second is open)

**Found by** the tester of the fixes to servers and zones. Eight servers gained two in a second zone: at 30% full every region was refused, and one crash stopped a third of the writes. In two overcommitted zones of two, one crash stopped a fifth, and `status` named no wait. 0.4.0 had neither.

**Cause,** by reading. [The zones' reserve](../zones-and-temporary-copies.md) applies as soon as a second zone exists, rebalancing does not keep it, and it counts no written pages.

**Fix.** Rebalancing and new regions fill a [small zone](../small-second-zone.md) only up to its reserve. A pool whose pages do not fit there goes on taking regions.

**Test.** `SecondZone.*`.

**Cost.** The pages that the reserve could have held stay in one zone, and `status --check` fails, until the small zone has more servers.

**Open.** In the overcommitted pool, the zone that is left with 128 MiB cannot hold a copy of 160 MiB. So a write must wait, or be confirmed with both copies in one zone,
or first writes must be refused at half the pool's memory. It still waits. `status` now says beforehand that written pages use the reserve, and names the wait afterwards.
