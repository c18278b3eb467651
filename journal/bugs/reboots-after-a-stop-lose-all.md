# Reboots after a stop lost every page

**Found by** the author of the fix that left it. A tester of that fix showed the second way on real processes.

**How it showed.** After the all-clear, every server's machine was rebooted at once. The pool resumed and deleted its files, and the real cut then left nothing.
So did reboots in turn, if all servers were then restarted together.

**Cause.** The pool guessed that the cut was over, and [nothing tells a reboot of all machines from it](../when-a-stop-ends.md).

**Fix.** It no longer guesses. A stop ends only after `stop --resume` or `stop --cancel`. The rules that counted an early process as parked, and their model, are gone.

**Tests.** `ParkedPool.StaysStoppedThoughAllItsMachinesAreRebootedTogether`, `Absences.AStopOutlastsRebootsInTurnAndTogether`, the simulator's `repeated-cuts`, and `pool_stop.pml`.

**Cost.** One more command after a planned cut. A room that is switched on with nobody there stays stopped.
