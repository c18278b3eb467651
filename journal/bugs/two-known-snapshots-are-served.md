# Two snapshots that are known to be old vouch for each other

**Found by** a tester who read the code behind the promises on restores and snapshots, and showed it on real processes. The leader found out two partners and evicted them. They joined again, and their old pages were served.

**Cause.** A new process with too few heartbeats was refused, but a running one was only doubted, and two doubted replicas may be merged. Two functions made these judgements.

**Fix.** One function, `judge_memory`, makes both. A replica that is known to be old is stored as such. It still serves to compare a doubted partner, so a snapshot and a kill heal as before. But no merge rests on two of them, and `declare-current` does not clear it.

**Test.** `Stage.TwoImagesThatAreKnownToBeOldDoNotVouchForEachOther`.

**Cost.** A field in `ShardRecord`, at level 7. If a running snapshot has been found out and its partner is lost, its pages can only be given up.
