# A stop just after a resumption undoes itself

**Found by** the tester of the operator's tools. Within about half a second of the last stop's end, `stop` exited with 1 and "the pool has started again, so switch nothing off". It works 3 s later. Release 0.4.0 does the same.

**Cause,** by reading. Servers that are not yet admitted join as `is_unparked`, which `step_shown_by` takes for a return from the new stop.

**Fix.** [No stop ends without an order](reboots-after-a-stop-lose-all.md). Such a server's file is still its latest.

**Test.** `ParkedPool.IsStoppedAgainJustAsItResumes`.
