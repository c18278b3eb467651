# A snapshot catches up by running

**Found by** a tester who read the code behind the promises on restores and snapshots, and showed it on real processes. It ran for 6 s with no network and was killed. Its next process was only doubted, and `declare-current` served its old pages.

**Cause.** The count of heartbeats that was reported rose only after an answer of the leader, but the one in the memory rose regardless.

**Fix.** There is one count, which the membership holds back, for both.

**Test.** `Kill.HeartbeatsCountOnlyWhileTheLeaderAnswers`, which replaces a test of the reported count alone.

**Cost.** None.
