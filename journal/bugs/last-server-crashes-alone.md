# Pages wait for an operator after the crash of the only server that ran (open)

**Found by** the independent check of a7e4860. It is what the fix of [a pause and a crash](pause-and-crash-never-heals.md) leaves. A is paused, B goes on alone and crashes, and A comes back. The pages stay `unavailable` until B is restarted or declared dead.

**Cause.** B read under nobody's grant, so the directory cannot tell its crash from a cut behind which it still answers reads.

**Why it is open.** That file shows that no fix is possible where B was the only server that ran.

**Test.** The case of this name in `tests/open_bugs`.
