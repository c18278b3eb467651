# Guests lost their leases when all servers turned over within two seconds

**Found by** an independent test of 27ce46e5, in one of three runs of `pagepool restart --all` on four small servers. Direct clients kept theirs.

**Cause.** An agent times a guest's lease from readings of a shard's clock that are older than the lease. A new shard had none until the guest had renewed twice.
If the old shards went before that, no shard could grant a renewal. The leader could not [vouch](stall-and-crash-end-every-lease.md), since the new shard had already renewed the machine's lease.

| Idea | Outcome |
|---|---|
| Hurry every guest at each new shard | Not built. It only narrows the gap, misses a guest that sleeps, and costs each guest two messages |
| The new shard borrows the readings of the shard that vouches for it, as it does the leader's | Chosen |

**A second cause** showed in 6 of 18 runs that killed every server. If none was back within `link_timeout`, a guest gave up on its renewal and dialled again, with vouchers that named only dead shards.
The agent now remembers each lease that it has granted until its end, so it can work out a voucher for a new shard. To keep the guest on its old link would have been shorter, but links end for other reasons too.

**What remains.** If the agent is replaced in the same moment, the program must renew. Borrowed readings lose the time from the welcome to the vouching, so none are borrowed if that is over a quarter of a lease.

**Tests.** `GuestsAtNewShards.KeepThemIfTheOldOnesGoJustAfterVouching` and `...KeepThemOnANewLinkThough...`, which failed before, `...ButANewLinkRevivesNone`, `...ButNotOneThatHadRunOutAtTheOldOnes` and `borrowed_clock.pml`.
