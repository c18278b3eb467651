# Room belongs to a shard's memory, and not to its ids

**Problem.** Each return gives a shard a new id, and both the lineage and the count of room went by ids. After 36 kills, `status` showed 8.5 GiB reserved on
a server of 256 MiB, and [its pages stayed unavailable](bugs/kills-strand-pages-in-a-full-pool.md). The simulator missed it: its trials had at most three kills, and
the slack of 4,096 frames is 64 times one of its shards, so only an overcommitted one is ever full.

**Rule.** A shard and its predecessors hold a run once. An ended id leaves the lineage when its successor reports that it holds nothing and that its grants have run out.

| Way to bound the lineage | Result |
|---|---|
| Raise the limit of 32 | Not tried: the pool's limit of 16,384 ids comes next, and its refusal ends the server |
| The new id replaces the last | Frees pages that had passed to that. `pruning.pml` fails |
| The next `Join` names the empty ids | It is sent before their grants have run out, and a merge waits only for listed ids. The model fails |
| A `Report` names them (chosen) | Nothing is stored, and a new leader hears it again |

Only a list of over six is pruned, because `readmit` counts returns by its length. Otherwise a server that keeps coming and going could restart a fill for ever.

| Step | `crash-loop` seeds that failed |
|---|---|
| Before | 32 of 60 |
| Listing, pruning, one count of room, and no room asked for a page that is there | 11 of 150 |
| Pruning at once, and merges that may use avoided shards | 0 of 400 |

**Wrong guesses.** The first three rules seemed enough. But the leader looked for spent ids once in a grace, which a process in a quick loop does not outlive.
And in a pool that was exactly full, every shard was avoided for some run, so none could take up the runs that it already held.

**Left open.** A merge serves only once it has two copies. So its pages wait if no second server has memory for them, though the survivor's has them all.
A server of release 0.4.0 names no spent ids, so its own are not pruned.
