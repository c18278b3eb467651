# A server that only stalled was evicted

**Found by** [the run at full count](../full-count-after-the-cure.md). Two servers on busy hypervisors were found sick and evicted. Another server was killed 4 s after one of them, and some pages were out of service for 4 s.

**Cause.** Eviction was the quickest way to empty a sick server, and it leaves one replica until the repair ends.

**Fix.** Such a server is [drained](../slow-servers.md#stalls-drain-and-do-not-evict).

**Test.** `Sickness.AServerThatStallsIsDrainedSoThatAnotherMayCrashMeanwhile`.
