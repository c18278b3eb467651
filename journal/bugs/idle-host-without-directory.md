# With no directory, a client could not read a region that it had left idle

**Found by** the independent check of a7e4860. A client left a region unused through a rolling restart of the servers, and then the directory was stopped. All 8,192 pages were `unavailable` to it.

**Cause.** A client got a layout once, and only its own accesses corrected it. After the restart the layout named only shards that had gone, so only the directory could help.

**Fix.** A client or an agent names its open regions to each leader, with the index up to which it knows each (`FollowLayouts`). The leader then sends it the runs whose shards or condition change (`LayoutNews`).
Every directory keeps the last 262,144 such changes, so a new leader too sends only the differences. Layouts are still only hints, and no safety rule changes.

**Rejected.**
- Fetching layouts again from time to time, or when a shard is evicted. The first costs every client a whole layout, and the second misses moves and comes before the repair.
- The draft in 28fd3f1. A client named all its regions again after each answer, and any commit brought an answer, so the cost went by clients times regions even while no page moved.
- Having guests hold back `FollowLayouts` by `is_guest()`. The simulator's guests are redirected below that, and seeds 841 and 929 showed them refused for ever. The agent drops the message instead.

**Cost.** Two messages of format level 3, so a pool has the fix only after `pagepool upgrade`. While pages move, the directory sends up to 2,000 messages and 500,000 runs a second.
Those are the limits of its pacing: it was not measured with 400 machines. Otherwise a client gets one small message a minute at most. A directory takes up to 6 MiB more.
An idle client's place in the pool's history now keeps up with the table, so after etcd is restored from an old copy it is disowned as a busy one is.

**What remains.** A client may miss the last round's changes when the directory goes. The shards that it knows then [forward it](forwarding-forgotten-without-directory.md), unless both ended within that round.

**Tests.** `IdleRegion.*`, `LayoutFeeds*` and `FollowingLayouts.*`.
