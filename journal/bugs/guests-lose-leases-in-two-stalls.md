# Guests lose their leases in two stalls

**Found by** the tester of the agent.

**Seen.** One of two servers stalls for 1 s, and as it returns the other stalls for 3 s. Every guest got `lease_expired`, and a direct client did not.

**Cause.** The leader vouches for the returned shard only once the other is evicted, 2.2 s after its welcome. The agent then put guests' leases on that shard's clock by comparing the welcome's old stamp
with the leader's fresh one. So the wait was taken off each lease twice.

**Fix.** Before it asks the leader, a client advances each such stamp by the time that has surely passed, as a renewal does (`ShardLinks::advance_stamps`). If its own clock stood still, the lease only looks shorter.
Not borrowing from an old welcome, as for a shard's word, would not help: no other clock is left to vouch for a guest.

**Cost.** None. **Test.** `GuestsAtNewShards.KeepThemThoughTheLeaderVouchesLongAfterTheWelcome`.

**Left.** Direct clients lost their leases after kills in two runs of `tools/promise-check`. [The likely cause](direct-clients-lose-leases.md) is a change of leader meanwhile.
