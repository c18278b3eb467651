# A new server was filled from the oldest region

**Found by** adding a 17th server to a pool with eight regions. It became primary of 4.5 times its share of the oldest, and of none of three others. So it got 4.5 times its share of one job's accesses.

**Cause.** The rebalancer looked only at the first idle run of each pair of shards, by key. The swaps for a returning server did too.

**Fix.** Both prefer runs within the server's share of their region: see [level loads](../level-loads.md#a-share-of-each-region). The `Layouts` tests in `tests/directory/level_loads_test.cpp` fail without that.
