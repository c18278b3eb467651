# The assembler died in a short stall

**Found by** an independent test of the examples. A server stalled for 2 s as the table was made, and the job exited with 1.

**Cause.** Growing gives `unavailable` until the failover is over, and only `lease_expired` was tried again. Sealing was alike.

**Fix.** Both go on for a minute, which is also what a dead pool now costs there.

**Test.** `AssemblersMemory.GrowsAndIsSealedThoughThePoolIsUnavailableAtFirst`.
