# Killed partial backups used up a stalled repair's tries

**Found by** reading the bounds on healing. After three of its partial backups were killed, a fill that could not reach the fourth was never given another.

**Cause.** `Health::separate` gives up at most three receivers, since a merge may need them all. It counted evicted ones too, of which each kill leaves one.

**Fix.** It counts only members.

**Test.** `StalledRepair.ReceiversThatWereKilledDoNotUseUpItsTries`.
