# Another job's caches starved a fence

**Found by** the tester of sealed caches. One job's tasks were killed and taken over every 2 s, and `fence --job` of another waited 25 s, until that ended.

**Cause.** It waited for a moment at which no retired client in the pool had a permit.

**Fix.** It waits only for those retired by its own index in the table. That takes one `host_lease` at most, and took 2.4 s in the tester's script.

**Test.** `Seals.AWaitForRetiredClientsIgnoresPermitsOfThoseRetiredLater`.
