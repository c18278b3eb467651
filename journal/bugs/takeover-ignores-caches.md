# `take_over_name` returned while a predecessor could still read its cache

**Found by** reading, and then shown by a test.

**Cause.** A takeover retires clients as a fence does, but waited only for the shards.

**Fix.** It also waits until no retired client of that name has a permit. The permit keeps the name, since a repeated call
finds no record of the client.

**Cost.** Up to one `host_lease`, if a predecessor was reading a sealed region and does not answer, or if the leader is new and any
region is sealed.

**Test.** `Seals.ATakeoverWaitsOutThePermitOfItsOwnPredecessor` and `ATakeoverWaitsOutAPermitFromAnEarlierLeader`.
