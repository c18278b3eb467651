# A pause and a crash leave pages unavailable until an operator acts (open)

**Found by** the independent check of a7e4860. A stalls, and B goes on with no server to be its backup. B crashes, and A comes back with every page. They stay `unavailable` until B is
restarted or declared dead.

**Cause.** A survivor with no backup reads under nobody's grant. The directory cannot tell that it has crashed and is not just cut off, so a merge could take writes while it still answers reads.

**Why it is open.** To merge anyway would give old reads, as the model shows without `SOLO`. The survivor would need a lease from the directory, which is a new protocol, and would stop
its reads whenever the directory is away. That was not built.

**What was done.** `status` names the servers for which unavailable pages wait, and what ends the wait. [A survivor that gets a backup](solo-outlasts-its-cause.md) no longer counts as alone.

**Test.** The case of this name in `tests/open_bugs`, and `Solo.StatusNamesTheServerThatAMergeWaitsFor`.
