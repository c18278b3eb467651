# A full pool did not heal after a pause and a crash (open)

**Found by** the tester of the core, with random faults in a pool that was 96% full. One server was stopped for 8 s, and another restarted meanwhile. Over a thousand pages stayed `unavailable`, and the first server held 114% of its memory.

**Cause.** A returned server frees its old pages when it hears of a run that no longer names them. Runs that were repaired while it was away are not in its complete view, so it never heard of them. The directory took it to have room, it answered that it was full,
and the merges that waited for that room kept its old pages listed.

**Why it is open.** [Its fix](../rules-that-wait.md) is written, and has yet to pass its simulator seeds.

**Test.** The case of this name in `tests/open_bugs`.
