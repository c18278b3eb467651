# Restarts after the all-clear ended the stop

**Found by** a tester who read the code behind the disks' promises, and showed it on real processes. [An earlier fix](start-timeout-ends-the-stop.md) had left it.

**How it showed.** After `The machines may be switched off`, each server's unit was restarted once. The pool went on and deleted its files, and the power cut lost every page.

**Cause.** SIGTERM freed a parked server's memory. Its next process read the file back, which was the only sign of a power cut that the pool had.

**Fix.** A parked server keeps its memory. A server that has read its file back counts as parked if one that is still parked calls after it began. [The options](../when-a-stop-ends.md).

**Tests.** `ParkedPool.StaysStoppedThoughAllItsProcessesAreRestarted`, `Absences.AStopOutlastsRebootsOfOneMachineAfterAnother`, the simulator's `repeated-cuts`, and `stop_reboots.pml`.

**Cost.** SIGTERM frees no memory during a stop. A pool whose machines lost power in turn needs `stop --cancel`.

**What remains.** If every server loses its memory at once, by reboots or with `--memory-dir none`, the stop ends.
