# A directory that was removed during its restart kept its vote

**Found by** an independent test of the operator's tools. `directories remove` succeeded while the fourth member restarted, and that member was promoted all the same. Once it was switched off, the loss of one more left no leader.

**Cause.** The guard read the bar on its name once, before it joined. The command listed the members once, before it put the bar.

**Fix.** Each side now writes first and reads second. The guard reads the bar once its learner is listed by name, and removes the learner if it is barred. The command lists the members again after it has put the bar. So one of them sees the other.

**Cost and limits.** A read for each try at promotion. A member that runs 0.4.0 can still slip through.

**Test.** `Voters.OneThatIsRemovedAfterItsGuardChoseToRejoinGetsNoVote` is for the guard's side. The command's second list has none.
