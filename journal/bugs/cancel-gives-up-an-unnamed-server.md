# `stop --cancel` gave up a server that it had not named

**Found by** reading [the fix that made it pass on what was agreed](second-stop-parks-old-memory.md).

**How it showed.** Two servers start empty, and the operator is asked about their pages. Meanwhile a third starts without its disk, and the machine of its partner is still off. The answer gave up the third too, so its disk no longer counted.

**Cause.** Consent was a number of lost pages, and the question named no server. Pages that depend on a machine that is off are not lost yet, so the number did not grow.

**Fix.** The question names the servers, and the pages that are left to depend on others. The call passes all that on, and is refused if any of it has grown. A call that names no server gives up none.

**Cost.** After the `stop --cancel` of 0.4.0, which names none, the pages wait for `declare-dead`.

**Tests.** `Absences.ACancelGivesUpNoServerThatStartedEmptyAfterItsDryRun` and `ACancelThatNamesNoServerGivesUpNone`. In `pool_stop.pml` nobody consents to a loss, so it is unchanged.
