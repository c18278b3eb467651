# A failure that was given up let a later one pass

**Found by** a tester who read the code behind the promises on batches. Of a write, a read and a write that had failed, the program dropped the read. The second write then passed the first, which was refused for good.

**Cause.** `Permits::on_turn` looked only at the nearest older failure.

**Fix.** It looks at all, [without a search of those that were given up](../one-order-for-a-call.md#looking-at-every-older-failure).

**Test.** `PartedFailures.ItDoesSoBeyondOneThatIsGivenUp`, and `SequentialModel.HoldsForOneAtATime`.
