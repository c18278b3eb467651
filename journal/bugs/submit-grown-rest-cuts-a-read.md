# A read missed earlier writes when `submit` was given more than its last rest

**Found by** two testers of the client library, with no fault: one slid a window over a long array, and one had a queue that grew.

**Cause.** `submit` stopped at the end of the rest that it knew, and took what lay beyond for a new batch. That cut was its own, and kept no order.

**Fix.** Whatever more it is given joins the batch. It is judged with what the earlier parts showed, so a window over a failed batch repeats no write either. Reads of a batch
with no writes keep no order, so its first write is not taken until they are done.

**Cost.** In that last case `submit` starts nothing though it has places.

**Test.** `Reruns.AWindowThatSlidesOverABatchKeepsItOne` and `Doubts.AWriteThatJoinsABatchOfReadsWaitsForThem`. `MixedCalls` now fails if `submit` leaves a place free.

**What is left.** A tester of this fix found two faults. A batch that keeps growing never ends, so a page that failed once gives `retry` for as long as
failures are appended to its rest. [The other](grown-reads-lose-their-order.md) is fixed.
