# After a change of leader, a takeover waited for other jobs' pages

**Found by** reading [the fix for takeovers](takeover-waits-for-another-region.md). Both holders of a page were killed and the directory restarted. `take_over_name` then waited, even for a name that nobody had had.

**Cause.** A retired client left the table at once, name and all. Only the leader's memory said under which names a write might still land, so a new leader assumed that it might under any.

| Idea | Outcome |
|---|---|
| Go by what the table held | Two pasts leave the same table: one in which the name was never used, and one in which its client was fenced while it was cut off with those servers |
| Read the names from the log | A snapshot replaces the changes before it |
| Wait out a lease | Servers that are cut off with the client go on renewing it |
| Store each retired client until every shard knows | Chosen |

**Fix.** From level 4 a `Retiree` goes into the log just *before* each retirement, since a commit can end between the two. A `RetirementMark` says how far retirements have taken hold, and removes those behind it.
It also says up to where names may be missing, which covers both a pool that has just left level 3, and more than 65,536 at once.

**Cost.** One more change for each client that leaves, and one for each round of reports in which any had left. So the table changes once more a moment after a client has gone, which a test that compared `table_index` had not expected.

**Tests.** `Takeovers.NorDoesANewLeaderWaitForNamesThatHadStopped`, `RetiredWriter.HoldsUpNobodyElseUnderANewLeader` and `stored_retirements.pml`. The script that showed the bug now passes.
