# Below format level 3, a fence misses a client that never heard its id (open)

**Found by** the tester of the [fix](fenced-before-enrolled.md), by reading, and then shown once: the fenced task replaced a page of its successor.

**Cause.** The table can keep fenced nonces only from level 3, and that replaced the set in the leader's memory, which had worked at any level until the leader changed.

**Not tried,** for lack of time. Keep that set too while the pool is at level 2.

**Test.** None. Its script needs a build of 0.2.0, which the cases of open bugs do not have.
