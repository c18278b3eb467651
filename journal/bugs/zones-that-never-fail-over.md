# A lost zone never failed over after a killed job, or during a replacement

**Found by** the testers of release 0.4.0, on real processes: `killed-job-blocks-zone-failover` and `zone-cut-in-a-replace-never-heals`. The larger of two zones was lost or cut off, and nobody was evicted.

**Causes.** A leader that hears fewer than half of the servers acts only if it hears most clients.

1. `Minority` counted the table's clients once, as the fault began. A killed job's clients are in the table for `host_retirement`, and the count did not fall when they timed out or when others left.
2. A client that reaches both zones counts only if every partner of a missed shard is in touch. A move's target in the same zone is a partner, and was missed too.

**Fix.** A client is not counted if it had been silent for a health round and a grace before the servers were, unless a shard has since said that it holds a lease. One that leaves or is fenced drops out.
So does one that times out, but only if the missed servers can serve no page: otherwise it may be using them on the other side of a cut. Partners that are both missed, and share no whole pair of copies, are ignored.

**Tests.** `SmallerZone.{TakesOverThoughMostClientsWereKilledBefore, WaitsForClientsThatFellSilent…, DoesNotWaitForClientsThatHaveLeftSince, TakesOverWhileTheLargerReplacesAServer}`. Both cases on real processes now fail over.

**Cost.** If the leader loses most clients over 1.5 s before it loses most servers, the few clients on its side can now bring on a failover.

**Left.** A new leader cannot tell which clients were silent before. If the zone takes the leader with it, or the job is killed as the zone fails, the failover waits for `host_retirement`.
