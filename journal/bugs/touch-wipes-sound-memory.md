# A `touch` wiped sound memory

**Found by** a review of the known limits, and then run on real processes.

**How it showed.** The folders of two killed partners were touched, or read by `cpio --reset-access-time`. All their shared pages were lost.

**Cause.** A new time on the counterfoils looks like a copy that was put back. The server cleared them and wiped its memory as it started.

**Fix.** Both wait for [admission](../burial.md), and SIGTERM leaves such files. The log gives the `touch` that restores the time.

**Test.** `TouchedMemory.*`, `CopiedCounterfoils.ATouchedOriginalCountsOnceItHasItsTimeAgain`.

**Cost.** It takes an operator, because no server can tell a `touch` from a write in place.
