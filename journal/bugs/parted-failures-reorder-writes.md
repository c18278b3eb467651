# A batch's failures landed out of order when each was run by itself

**Found by** a tester of batches. Writes of 1 and 2 failed. Each was run again alone, the last first. Both were `ok`, and the word held 1.

**Causes.** Nothing tied a batch's failures together once they were in separate calls. So a loop that ran each in turn reordered them too, if the first failed again.
And writes that failed as one were handed back last first, so a completion that submitted each again reversed them without meaning to.

**Fix.** Failures that end together are handed back in their call's order. The client keeps [each failure's place](../order-of-failures.md) in its first batch.

**Tests.** `PartedFailures.*`, `Doubts.WritesThatFailAsOneAreHandedBackInOrder` and `Doubts.NewWorkThatEndsInDoubtInAQueueGetsNoEarlierFailureRefused`.

**Cost.** Up to 65,536 records in a client, past which the oldest failure is as new work. A loop with no bound on a write that it has overtaken does not end.

**The remainder,** a forgotten failure that was sent as new work, ended with [permits](../order-by-permits.md): it is refused. A read that a rerun repeats is a new read, and finds the page as it is then.
`Overtaking.FailuresThatTheClientHasForgottenAreRefusedInAnyOrder` forces it.
