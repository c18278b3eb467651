# A lone survivor's snapshot ignores its new partner

**Found by** a tester who read the code behind the promises on restores and snapshots, and showed it on real processes. The snapshot served old pages while a healthy partner kept calling it, and for good with no directory.

**Cause.** The partner had an id from after the snapshot, and its hello was refused as unknown before its footprint was looked at.

**Fix.** A shard leaves if a caller that it does not know names one of its footprints. It sends those only to shards that it lists.

**Test.** `RunningImage.LeavesIfAShardThatItHasNeverKnownNamesAFootprint`.

**Cost.** None. A read that comes before the partner's next call, or the leader's answer, is still served, since a `solo` survivor reads under no grant. That stays on the list of open bugs.
