# A repair on saturated shards gets less than its share (open)

**Found by** `make bench-failover`: 6 to 11% of its speed with no load, where a third of a shard's time is promised. The case of this name in `tests/open_bugs` took 3.8 s against 0.7.

[After a failover](../after-a-failover.md#timing-the-copies) has the two causes, and a fix that was taken out because accesses then waited four times as long.
