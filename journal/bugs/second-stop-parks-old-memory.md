# A second `stop` gave up pages that its question did not name

**Found by** the tester of the fixes to `stop`. Two partners waited with old disks, the right ones were mounted, and `stop --yes` lost 1,408 of 8,192 pages. The other two rows were found by reading.

| Cause | Fix | Test |
|---|---|---|
| Old memory [was parked over the file](stale-memory-is-parked.md), and counted as back | It counts as none, so the stop goes on while pages need the latest | The simulator's `stale-memory` trial |
| The all-clear had only a caveat if servers lacked their memory, which may just have been touched | `stop` fails while pages are on no disk that it knows of | `ParkedPool.GivesNoAllClearWhilePagesAreOnNoDiskThatItKnowsOf` |
| `stop --cancel` did not tell the directory what had been agreed | It does, as `declare-dead` does | `Absences.ACancelLosesNoMoreThanItsDryRunSaid` |

**Cost.** Two partners with old disks now hold up the whole pool, as two with none do, until they get the right ones or an operator cancels the stop.
