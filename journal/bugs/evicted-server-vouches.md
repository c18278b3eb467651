# An evicted server kept a client's lease alive, and its old write replaced a successor's

**Found by** the tester of the core, following a lead. A rack with one server and a client was cut off for 15 s. The server was evicted, and a successor wrote a page. When the rack came back, the client's waiting write gave `ok`.

**Cause.** The server did not know of its eviction, and went on renewing. The members said that they had no lease for the client, and it vouched for their links before the directory's news reached either.

**Fix.** A welcome that needs vouching for names the members, and the client drops the shards that are evicted by that account. With nobody left to vouch, its lease ends.
Region calls had the same mistake: a renewal now counts for them only once the directory has named the members.

**Guests.** The tester of this fix saw that it did not reach them. The agent renewed its own lease at once, and put the guest's on the members' clocks by readings from before the cut. It now forgets a shard's readings
when that shard has no lease for the machine, and gives vouchers only for shards that it has a link to. An agent that succeeds another always asks for the members.

**Rejected.** A shard that renews only while it hears the directory or a partner would stop a pool with no directory, and two partners in one rack would still vouch. Comparing the two shards' positions in the table
would leave the newest one with no voucher for as long as the directory is away.

**Cost.** Four bytes for each member in such a welcome, which a client gets when a server joins or after a long cut. A server or program of 0.2.0 behaves as before.

**Tests.** `Leases.AShardThatOthersKnowToBeEvictedCannotVouch`, `AfterAHiddenPause.NorIsItOnTheWordOfAShardThatMayBeEvicted`, `ShardLeases.AWelcomeThatNeedsVouchingForNamesTheMembers`, `GuestBehindACut`, and the searches `evicted_voucher` and `guest_behind_a_cut`.
