# An old failure buried a doubt of its own call

**Found by** a tester who read the code behind the promises on batches, and by the simulator's `mixed-calls` trials. Additions stayed in doubt for good.

**Cause.** A failure held back only requests with higher numbers, but new work and doubts started ahead of failures with lower ones.

**Fix.** [One rank](../one-order-for-a-call.md) decides both what starts first and what is held back.

**Test.** `Doubts.AnOlderFailureOfItsCallBuriesNone`, and the simulator's check C28.
