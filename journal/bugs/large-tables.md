# A large table has no leader, or loses its servers (open)

**Found by** the independent check of a7e4860: `rejoin-storm-in-a-large-table`, `large-table-has-no-leader` and `many-single-moves`. The first two have cases in `tests/open_bugs`. The third has not been reproduced since 0.2.0.

**Causes,** mostly by reading. A complete View and a snapshot are each built in one turn. A shard surveys all its runs after any change, which took 46% of the CPU in one profile. The rebalancer scans a split extent once for each of its runs.

**Draft.** 01eb9db, which is in the history and not in the tree, sends Views in parts and encodes snapshots a chunk at a time. With only those two built, the second case passed once. The rest was never compiled.
