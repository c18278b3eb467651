# A stale folder was parked over the sound file

**Found by** an independent test of the fixes to the stop, before their release.

**How it showed.** Two servers had stale folders from earlier ports. After `stop`, SIGTERM and a new start, 5,632 of 32,768 pages were in no memory and on no disk.

**Cause.** So that [no memory is left behind](memory-is-left-behind.md), a server with no folder took up one of any port. Memory that is not marked as on disk counts as newer than the parked file, so it was parked over that.

**Fix.** That change is undone. A folder and a parked file belong to one port.

**Test.** `LeftMemory.IsNotTakenUpAtAnotherPort`.

**Cost.** Memory at an earlier port is left behind again.
