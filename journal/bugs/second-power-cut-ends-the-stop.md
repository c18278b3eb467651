# A second power cut ended the stop

**Found by** an independent test of the stop and the units, on real processes.

**How it showed.** Three of five machines started and lost their power, and then the other two started. The pool went on, and one more cut lost 5,696 of 8,192 pages with every disk sound.

**Cause.** The directory believed the stored step `unparked`, which outlasts the process and the power.

**Fix.** [A call](../stop-call.md) that all must answer. It also counts only the memory that shards have really recovered, and a process that waits for its memory is not told to park.

**Test.** `Absences.AStopOutlastsMachinesThatRunOnlyInTurn` and the three after it, the simulator's `repeated-cuts`, and `stop_call.pml`.

**Cost, and what is left.** Each shard dials once more. A machine that was back and then fails for good now needs `declare-dead`. A server that was back and now reaches only a standby holds the stop until `stop --cancel`.
