# A copy of what `submit` had not taken lost its place in the batch

**Found by** a tester of batches. A batch wrote 1 to 17 to one word, and `submit` took 16, which failed. The program copied the rest, as a queue does that is compacted. It landed, the rerun followed, and the word held 16.

**Cause.** A rest was known only by its address. [The fix that made rests](submit-cuts-a-read-from-its-write.md) took it that no field was free for a mark.

**Fix.** `version` is free in a request that has no outcome. It carries the batch's name until the request starts, and a call that begins with such a request carries that batch on, wherever it lies.

**Test.** `Reruns.ACopyOfARestKeepsItsPlaceInTheBatch`, in place of the test that held the old order as a limit.

**Cost.** A request that `submit` has left has a `version` other than zero. A rest that has moved is found by a search of the client's rests.

[Failures that the program parts](parted-failures-reorder-writes.md) had a fix of their own.
