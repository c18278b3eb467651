# `stop` waited for a server that had drained and ended

**Found by** the tester of the operator's tools.

**How it showed.** Within about 10 s of such an exit, `stop` took every page out of service and then waited for that server to park.

**Cause.** The judge is in no hurry to evict an empty server, and the stop ordered every member to park.

**Fix.** A member that no run names, and that has lost touch, is only evicted. That is the state which the judge would have reached. If it does call again, it is told to park like any other.

**Tests.** `Absences.AStopDoesNotWaitForAnEmptyServerThatHasJustEnded`. `AStopWaitsForSilentServersWithCopies` guards the other side.
