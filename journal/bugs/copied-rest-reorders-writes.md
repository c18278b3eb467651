# A copy of what `submit` had not taken lost its place in the batch

**Found by** a tester of batches. A batch wrote 1 to 17 to one word, and `submit` took 16, which failed. The program copied the rest, as a queue does that is compacted. It landed, the rerun followed, and the word held 16.

**Cause.** A rest was known only by its address. [The fix that made rests](submit-cuts-a-read-from-its-write.md) took it that no field was free for a mark.

**Fix.** `version` is free in a request that has no outcome. It carries the batch's name until the request starts, and a call that begins with such a request carries that batch on, wherever it lies.

**Test.** `Reruns.ACopyOfARestKeepsItsPlaceInTheBatch`, in place of the test that held the old order as a limit.

**Cost.** A request that `submit` has left has a `version` other than zero. A rest that has moved is found by a search of the client's rests.

**What remains.** Two forms are the program's own order. It may run a page's later failure in one call and the earlier in another, or put new work ahead of a failure.
Either looks just as if it had given up the earlier write, which it may do without a word. To hold the later write back would then block the page for good.
To refuse the earlier one when it comes back [would stop queues of additions](drained-queue-loses-its-order.md).
