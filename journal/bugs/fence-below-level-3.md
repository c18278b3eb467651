# Below format level 3, a fence misses a client that never heard its id

**Found by** the tester of the [fix](fenced-before-enrolled.md), by reading, and then shown once: the fenced task replaced a page of its successor.

**Cause.** The table can keep fenced nonces only from level 3, and that replaced the set in the leader's memory, which had worked at any level until the leader changed.

**Fix.** Release 0.4.0 has no level 2, so every pool that it serves stores the nonces. Keeping the set in memory too was the other way, and would
have been a second mechanism for a level that was about to go. See [dropping level 2](../dropping-level-2.md).

**Test.** Those of the [first fix](fenced-before-enrolled.md), and `StoreAtLevelTwo.*` for the pools that are still at level 2.
