# A leader's image outlasts its marks

**Found by** a tester who read the code behind the promises on restores and snapshots, and showed it on real processes. A leader went back to before a drain, and made 1,200 commits with one new server. The old servers then took its table: one served zeros, and two aborted.

**Cause.** Marks were dropped 1,024 behind the highest index that any member had vouched for, and a new server vouches for anything. An older position passes.

**Fix.** They are dropped behind the lowest, and not at all while an evicted shard is away whose replicas are still named.

**Test.** `LeadersImage.KeepsTheMarksThatAnAbsentShardMayHave`, and `LetsThemGoOnceNobodyIsAway`.

**Cost.** During a long repair a snapshot of the table has up to 65,536 marks, about 1 MB by counting. Past that bound the bug [is still open](leaders-image-behind-a-cut.md).
