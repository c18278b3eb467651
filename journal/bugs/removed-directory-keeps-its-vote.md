# A directory that was removed as it restarted kept its vote

**Found by** the tester of upgrades and etcd. `directories remove` exited with 0, and the member rejoined. Once it was off, one more loss left no leader.

**Cause.** The guard looked for its removal only before it began. The command looked for the member only before it recorded the removal, and by its name, which a rejoining member lacks for a while.

**Fix.** Each side now writes first and reads second. The command records the removal and then lists the members. The guard waits until its learner is listed by name, and then looks for its removal
before the promotion. So at least one sees the other, and takes the member out.

**Test.** `Voters.OneThatIsRemovedAsItRejoinsGetsNoVote` holds the learner before it has a name. No test forces the moment between the command's two lists.

**Cost.** Up to two more reads at each try of a promotion.
