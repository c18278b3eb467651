# A healthy server was found sick during its merges

**Seen.** Seed 103014122 of the simulator, built with GCC at 819f1bf6, failed with "s0 was evicted with no fault". Servers are only killed in that plan.

**Cause.** s0 was the primary of most of the merges. Every client retried its writes to those pages, each with a page of payload, and the bursts overflowed the short queue of s0's port.
A dropped frame silenced its link for up to 200 ms, so all four clients reported stalls of s0. Its quickest heartbeats met no queue, so it was not busy. The eviction waited for a whole pool,
and so came just as the merges, and with them the cause, had ended.

**A wrong guess** was that clients count the wait for a merging page as a stall. They time only renewals, which a shard answers by itself.

**Fix.** Stalls do not count against a server while it is the primary of a merge. Such a server could not be evicted anyway, since the pool is not whole.

**Cost.** A server that does stall during a long merge hands over its other primaries only afterwards.

**Test.** `Sickness.StallsOfAServerThatMergesCountOnlyAfterwards`.
