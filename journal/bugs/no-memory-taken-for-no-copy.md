# A server with no memory denied a sound copy

**Found by** the simulator, in 2 of 110,000 seeds: 700055135 and 700089585. It has not been shown on real processes.

**How it showed.** A primary whose system gave it no memory was evicted with an unfinished write. Its backup had stored that write, and a bit flipped there. The page gave `corrupt`, though nothing had crashed.

**Cause.** To answer a mend, the returned server makes the page from its [unfinished write](unfinished-write-costs-the-sound-copy.md), which takes a frame. With none it answered as if it had no such write, and the mend gave up on it.

**Fix.** It does not answer until it has a frame. The `Pull` is repeated. The other two places that store such writes, `catch_up` and `take_back`, already waited.

**Cost.** The page is `unavailable` while that server has no memory.

**Test.** `DamageUnderSmallWrites.WithNoMemoryToMakeThatVersionItDoesNotSayThatItLacksIt`.
