# With two servers, a stall and a crash ended healthy clients' leases

**Found by** an independent test of 0891cfe. One server stalled and came back under new ids, just as the other crashed and was restarted. A client that had never been paused got `lease_expired`.

**Cause.** A client's clock may stand still, so a shard that has no lease for it is used only once another has vouched. Here every member was new.

| Who could vouch | Outcome |
|---|---|
| The stalled shard's successor, which could inherit its leases | Its clock may have stood still with the client's, and as an evicted shard it may have gone on renewing |
| The leader, if it has heard the client without a gap | The lease may have run out at every shard all the same |
| The leader, by a lease that the client reckons on its clock | Chosen |

**Fix.** The client counts each renewal from the leader's last stamp before it asked. If all members are newer than any shard that has renewed its lease, it enrols again, which a leader answers only after a commit.
A stamp of the same term from before that end vouches. No format changes.

The first fix left guests out, as a second test showed: an agent times their leases on shards' clocks, and had no early reading of the new ones. It now reads the leader's clock too, and carries those readings over.

**What remains.** If the leader changes in the same moment, no clock is left, and the program must renew. A pool's only directory is trusted not to stand still together with the client, as a member is that nobody evicts.

**Tests.** `NewShards.*`, `GuestsAtNewShards.*` and `leaders_word.pml`, which does not cover guests. Both scripts now pass.
