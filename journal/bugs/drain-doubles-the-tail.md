# A drain more than doubles p99 (open)

**Found by** `make bench-tarnby` and `make bench-drain`. Onto five others p99 was 3 to 6 times as long, and with two drains at once over 20.

**Cause.** Copies filled shards to 85%, and their least pace was more than such a drain asks of a shard, so even that limit seldom held.

**An earlier fix.** They slowed as a shard neared 70%, down to 8,000 pages a second. [The figures and the cost](../copies-yield-to-calls.md#a-drain).

That rule and its tests gave way to [copies in lulls](../copies-in-lulls.md), which has the later figures. No test but this bug's case now limits what a drain adds to the tail.

**Left.** Onto five others p99 still about doubles, as it does once the drain is over. A machine that steals CPU makes it worse. [Three runs at the final pace](../cost-of-the-fixes.md) gave 2.6, 2.7 and 1.5.
