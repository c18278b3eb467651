# A copied rest lost its order behind other work

**Found by** the tester of clients and connectors. Two batches' rests were copied to one backlog. The second's write 17 landed although its write 16 had failed.

**Cause.** A call read only its first request's name.

**Fix.** It reads them all. It waits until those other batches have nothing under way, and then holds back the pages on which they have failed.
To cut the call where the name changes would lose the order of the backlog itself. To give `retry` without waiting would fail requests in a healthy pool.

**Test.** `Reruns.ACopyOfARestKeepsItsPlaceBehindOtherWorkInABacklog`.

**Cost.** Such a `submit` takes nothing until the first parts have ended. A blocking call waits for them, and is not interrupted meanwhile. Every call reads one more field of each request.
