# An addition abandoned an earlier one that was in doubt

**Found by** the tester of the core. Two additions of a batch failed, and a loop ran each in turn. The first ended in doubt, and the second was sent, so the first's outcome was gone for good.

**Cause.** Only a failure whose order made a difference held a later one back. But any write to a page abandons its doubt.

**Fix.** An earlier write in doubt that is [plainly wanted](../order-of-failures.md) holds back every later write of its batch to that page.

**Test.** `Doubts.AnAdditionThatIsRerunAloneDoesNotAbandonAnEarlierOneOfItsBatch`.

**Left.** An earlier failure on other bytes still abandons a later one's doubt, if they are run apart. That one stays `in_doubt`, as the manual says.
