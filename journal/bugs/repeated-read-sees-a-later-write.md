# A loop on `run` gave a read that saw its batch's later writes

**Found by** the random programs of the tester of the core, with timeouts under a millisecond, in 8 of 3,418 batches.

**Cause.** `run` repeats a read that had succeeded. If it then failed, it took its place behind the batch's older failures, and a write passed it.

**A first fix** gave such a read a turn before all others. It missed one behind a failed read, and then `submit`, which repeats reads too.
That form failed `MixedCalls.*` once in 120 runs, in its seed 91.

**Fix.** A read or conflict that either call repeats does not join the failures of an earlier run. Its calls keep its order.

**Left.** If the program then runs it apart from those failures, nothing keeps their order.

**Test.** `Doubts.AReadThatFailsOnlyInARerunStaysAheadOfItsBatchsFailures`.
