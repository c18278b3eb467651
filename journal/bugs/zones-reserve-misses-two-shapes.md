# One crash stops writes in two shapes of pool (open)

**Found by** the tester of the fixes to servers and zones. Eight servers gained two in a second zone: at 30% full every region was refused, and one crash stopped a third of the writes. In two overcommitted zones of two, one crash stopped a fifth, and `status` named no wait. 0.4.0 had neither.

**Cause,** by reading. [The zones' reserve](../zones-and-temporary-copies.md) applies as soon as a second zone exists, rebalancing does not keep it, and it counts no written pages.

**A fix to try.** Make rebalancing keep the reserve, and weigh written pages against real memory.
