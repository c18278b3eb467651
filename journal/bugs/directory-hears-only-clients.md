# A directory that heard clients and no server evicted every server

**Found by** the tester of the core, in 4 runs of 4, from a lead of the simulator. The path between the directories and the servers broke, and clients reached both. After 9 s every server was evicted, and all accesses failed until the cut ended. No data was lost.

**Cause.** A leader that misses most servers judges them only if it hears most clients, which was meant for the loss of the larger zone. It never asked what those clients saw.

**Rejected.** Sparing the servers only when none at all is heard would leave the same outage when one is.

**Fix.** A client counts only once it says that it cannot reach half of the shards that the leader misses, or has lost its lease.

**Cost.** It caused [cut-between-zones](cut-between-zones.md). A client with over 1,024 links in trouble lists none, and so does not count. Losing a zone of that many shards needs `declare-dead`.

**Test.** `LostZone.OrIfTheyStillReachMostOfIt`. The clients of the other `LostZone` tests now report the lost servers, as real ones do.
