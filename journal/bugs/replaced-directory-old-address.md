# The first failover to a replaced directory took 6 to 8 s

**Found by** the tester of the operator's tools. A standby was replaced and its name pointed at the new machine. When it took over, much later, servers and clients dialled its old address for 5 s.

**Cause.** [The fix for a silent name server](silent-name-server.md) looks each directory up at the start. Nobody collected that answer until the first dial, and it counted as fresh from then.

**Fix.** An answer is as old as its lookup. The first dial still tries the last known address, and starts a new lookup. That costs nothing.

**Test.** `SilentNameServer.AnAnswerThatWaitedLongToBeCollectedIsAskedForAgain`.
