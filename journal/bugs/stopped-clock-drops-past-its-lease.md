# A client whose clock had missed its pause dropped its successor's region

**Found by** the tester of the core, aiming at P4. A guest was paused for 8 s with its clock stopped. Its clean-up then dropped, sealed or made regions with `ok`, 3 times of 3. A direct client needed one slow server too.

**Cause.** The directory closed the link on which it had heard nothing for a lease, and trusted the client to know whether it still had one. The client knew only once every shard had said so, and by then it had called again on a new link.

**Fix.** A call that changes the pool goes on a link only once a shard has renewed the lease at a request sent after that link opened. From then on the directory sees any pause for itself.
Remembering the silence in the directory would not do: a new leader lacks it, and a client that was only cut off from the directory must go on.

**Cost.** The first such call after a change of leader waits one round trip to a shard, or for a guest up to a sixteenth of a lease. With no shard in reach it gives `unavailable` or `lease_expired`.

**Test.** `AfterAHiddenPause` in `tests/client_core/lease_test.cpp`, and `region_call.pml`. `DirectoryCalls.ACreateIsRepeatedUnchangedAtTheNextLeader` now answers a renewal first.
