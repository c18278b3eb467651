# One stall of just over 100 ms evicted a healthy server

**Found by** [soaks with random stops](../the-least-gap.md#a-pause-or-a-cut). Before release 0.4.0 it took 200 ms.

**Cause.** A server that had long been on time was evicted after 100 ms of silence.

**Fix.** That rule is gone. [The decision](../fewer-rules-of-eviction.md) has the cost.

**Test.** `CalmPool.RidesOutAStallOf150MsWheneverItBegins`.
