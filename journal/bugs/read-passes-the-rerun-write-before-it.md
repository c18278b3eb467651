# A read passed the failed write ahead of it

**Found by** a tester who read the code behind the promises on batches, and by the simulator's `mixed-calls` trials. In an array of failed writes and new reads, sorted by page, about half of the reads gave the old value, and all were `ok`.

**Cause.** A blocking call sorted its failures by age among the places that failures held, across all pages, and left new work where it lay.

**Fix.** [One order for a call](../one-order-for-a-call.md): failures start first, in every kind of call.

**Test.** `SequentialModel.HoldsForRun` and `HoldsForRunUnfinished`, and `PartedFailures.OneBehindANewWriteToItsBytesIsRefusedAndAReadFollowsThat`.
