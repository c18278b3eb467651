# A waiting access tries every 5 ms

**Found by** the runs with [starved servers](../starved-servers.md), where retries filled the cores of a machine with 100 agents.

**Cause.** The pause between attempts stopped growing at 5 ms, however long the wait.

**Fix, in part.** After 0.3 s the pause grows again, up to 50 ms. So a long wait costs 20 attempts a second, not 200. **Cost.** Such a call ends up to 50 ms later.

**Test.** `Overload.ACallThatHasLongBeenRefusedTriesSeldom`.

**Left.** No shard tells a client when to try again, and a program that repeats short calls begins each with short pauses.
