# Servers that no leader would have made a standby take over

**Found by** the tester of the core, as a lead. It was shown by the test below, and not on real processes.

**Cause.** A standby counted every server that kept dialling it. A server from an earlier life of the pool, or one that waits for another's name, dials for ever whoever leads. If they numbered half of the pool, each standby took over once, and was then barred for as long as they ran.

**Fix.** A standby does not count a `Join` that its own table shows any leader would turn away.

**Test.** `Seeking.ServersThatNoLeaderWouldHaveChangeNoLeader`.

**Cost.** None.
