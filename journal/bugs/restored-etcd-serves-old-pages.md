# A restored etcd, or a leader's image, promotes old replicas

**Found by** a tester who read the code behind the promises on restores and snapshots, and showed it on real processes. Two of four servers were cut off and evicted. etcd then went back, and its leader reached only those two. It evicted the others, and served old pages.

**Cause.** The failure detector acted while it heard half of the servers, and two halves need not meet.

**Fix.** It acts only on a history that is [vouched for](../lost-evictions.md).

**Test.** `Vouching.*`, the simulator's `lost-history`, two planted bugs and `lost_evictions.pml`.

**Cost.** A bit in the log's head, at level 7. A pool whose directories all restart while half of its servers are away waits for one of those, or for `declare-dead`.
