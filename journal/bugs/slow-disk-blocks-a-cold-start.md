# One slow etcd disk leaves no leader (fixed where the logs are the same)

**Found by** the tester of upgrades and etcd. With 0.7 s for each sync on one disk of three, no directory led within 120 s of a cold start.

**Cause.** `next_start_step` started only a majority, and broke ties by name. With the slow member among those two no quorum served, and the sound third waited for one.

**Fix.** If every log ends at the same entry, all members start. A commit is on most disks and only one is bad, so each of them has every commit, and any may be elected.
A running member's log cannot be seen, so each first says that it is starting, and waits up to twice `takeover` for the others to compare. From then on it counts as a voter.

| Option | Verdict, by reasoning |
|---|---|
| The third starts after a timeout | An old disk and a lagging one could elect each other |
| It starts if its log equals the second newest | The same: the second may be the old disk, and only the newest have a commit |
| It remembers having seen equal logs | The others may have committed more since |

**Tests.** `StartRule.AllStartIfTheirLogsAreTheSame…`, and the search of all orders in that file. The case with a slow disk now gets a leader.

**Left.** If the logs differ and the slow disk has one of the two newest, or a member restarts beside a slow one, the sound member still waits.
