# With no directory, a client could not read a region that it had left idle

**Found by** the independent check of a7e4860. A client left a region unused through a rolling restart of the servers, and then the directory was stopped. All its pages were `unavailable` to that client, and a newer client read them.

**Cause.** A client got a layout once, and only its own accesses corrected it. After the restart the layout named only shards that had gone, so only the directory could help.
A shard that pages have left names their new place for two minutes at most, so moves alone had the same result.

**Fix.** A client or an agent keeps an `AwaitNews` at the directory, with the index up to which it knows each layout. The `LayoutNews` has the extents that have changed since.
Every directory keeps that index of changes, so a new leader too sends only the differences. Layouts are still only hints.

**Rejected.** Fetching layouts again from time to time: at 40 TB that is a megabyte for each of 1,600 agent threads. Fetching them when a shard is evicted: it misses moves, and comes before the repair.
Asking every shard when there is no directory: that does nothing for [a server that is switched off](safe-switch-off-fails-accesses.md).

**Cost.** Two messages of format level 3, so a pool has the fix only after `pagepool upgrade`. While the table changes, the directory sends up to 2,000 answers a second, and 500,000 runs.
Guests send nothing. A client's place in the pool's history now keeps up with the table, so after etcd is restored from an old copy, idle clients are disowned as busy ones are.

**What remains.** A client may not have heard of the last round's changes when the directory goes. It is stranded only if both shards that it knows for a page ended within that round.

**Tests.** `IdleRegion.*`, `LayoutFeeds.*` and `FollowingLayouts.*`.
