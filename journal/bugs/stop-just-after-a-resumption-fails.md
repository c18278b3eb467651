# A stop just after a resumption undoes itself (open)

**Found by** the tester of the operator's tools. Within about half a second of the last stop's end, `stop` exited with 1 and "the pool has started again, so switch nothing off". It works 3 s later. Release 0.4.0 does the same.

**Cause,** by reading. Servers that are not yet admitted join as `is_unparked`, which `step_shown_by` takes for a return from the new stop.

**Fix.** None was tried. It fails safe.

**Test.** The case `stop-just-after-a-resumption-fails`.
