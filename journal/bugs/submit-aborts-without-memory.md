# A program aborted if memory ran out as `submit` began

**Found by** a review of [permits](../order-by-permits.md), whose tables had the same flaw.

**Cause.** `submit` grew its table of lent requests before it took any, so that `bad_alloc` would leave them alone. But Abseil's table is broken once it has failed to grow, and the client's end freed a pointer that
was never allocated. The test missed it: a thread's first `submit` makes two more allocations, which shifted the first failures past that one.

**Fix.** A larger table is built beside the old one, and takes its place.

**Test.** `OutOfMemory.OnTheLibrarysThreadEachSubmittedRequestStillCompletesOnce` now submits once before it counts.
