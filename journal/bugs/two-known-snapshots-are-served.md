# Two snapshots that are known to be old vouch for each other (open)

**Found by** a tester who read the code behind the promises on restores and snapshots, and showed it on real processes. The leader found out two partners and evicted them. They joined again, and their old pages were served.

**Cause.** A new process with too few heartbeats was refused, but a running one was only doubted, and two doubted replicas may be merged. Two functions made these judgements.

**Fix.** One function, `judge_memory`, makes both. A replica that is known to be old is stored as such. It still serves to compare a doubted partner, so a snapshot and a kill heal as before. But no merge rests on two of them, and `declare-current` does not clear it.

**Test.** `Stage.TwoImagesThatAreKnownToBeOldDoNotVouchForEachOther`.

**It came back.** A later tester found that this script still failed. The leader only closed the images' `Join`s, and left them to a failure detector that heard nobody, so they stayed members and served. `make open-bugs BUGS=two-known-snapshots-are-served` shows that.
In the fix it answers with its count, and a shard that still has fewer leaves. That is written and modelled, but not in the tree: the commit "Hold back the new rules on old history until they have their seeds" took it out, with
`JoinThatIsBehind.IsToldTheCount`, and `RunningImage.LeavesIfTheLeaderHasHeardMoreHeartbeatsThanItHasHad`.

**Cost.** A field in `ShardRecord`, at level 7. If a running snapshot has been found out and its partner is lost, its pages can only be given up.
