# A queue that put its failures at its end never recovered

**Found by** the tester of the fixes to `submit`, which caused it. After one stall of 0.1 s, a program that appended each failed request to its array got `retry` without end. No answer was wrong.

**Cause.** A call that is given more than its last rest carries the batch on, so that each page keeps its order. The batch's failed pages were never cleared while it went on
growing, so they refused their own reruns. Its count of doubts never fell either, and at 2,048 that stopped every write.

**Fix.** Each failure of a batch that is taken in parts gets a mark of its own, in `previous`. When a request with that mark joins the batch, its page begins a new lap
at that place in the array. What lies before it still fails behind the failure. Doubts stop counting once they, or a later failure, have come back.

**Not chosen.** Letting the page go for any request that has failed before: a window that slides over an earlier round's failures looks the same, and would lose its order.
Refusing with `ambiguous` would leave such a queue as stuck as it was.

**Limit.** A page's order is that of the array. New work that the program puts ahead of a copy lands before it, once an earlier copy has let the page go on.

**Cost.** A hash table entry for each failure of such a batch, until it comes back or the batch ends.

**Test.** `Reruns.AQueueThatPutsItsFailuresAtItsEndRecoversInOrder` and `Doubts.AQueueThatPutsItsDoubtsAtItsEndSettlesThemAndGoesOn`.
`Reruns.WhatFailedInAnEarlierRoundStaysBehindAFailureInThisOne` guards the sliding window.
