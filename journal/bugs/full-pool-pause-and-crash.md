# A full pool did not heal after a pause and a crash

**Found by** the tester of the core, with random faults in a pool that was 96% full. One server was stopped for 8 s, and another restarted meanwhile. Over a thousand pages stayed `unavailable`, and the first server held 114% of its memory.

**Cause.** A returned server frees its old pages when it hears of a run that no longer names them. Runs that were repaired while it was away are not in its complete view, so it never heard of them. The directory took it to have room, it answered that it was full,
and the merges that waited for that room kept its old pages listed.

**Fix.** A complete view frees every range that it does not list, in each retained copy that the directory has assigned to that shard.

**A near miss.** Views that come in parts drop the runs that name only the shard's old id. Taking what was left as the list would have freed the very copies that merges need. The unlisted ranges are worked out before that.

**Test.** `FullSuccessor.CountsThePagesThatItsRetainedCopyPinsWhileARunNamesIt`. It and two tests of mends had sent a view that named no run, and now name the run that they use.
