# A leader that falls within a handler's changes leaves them half made

**Found by** the simulator, in seed 805023130 of b561c118, where a reconciliation waited for ever. Reading the other handlers showed two more.

**Cause.** A commit that fills up ends between any two changes, and the next leader took the first for a sign that all had been made.

| Committed | Lost | What followed |
|---|---|---|
| A shard's admission | That it succeeds its retained replica | The repeated `Join` was only welcomed, so that replica stayed away for good |
| That a server is sent away to restart | Its eviction | It never left, and was reported as restarted |
| That a restart has failed | That its replicas are no longer awaited | Their repair kept waiting |

**Fix.** A repeated `Join` links the retained replicas again, a server that is sent away is evicted whenever it is still a member, and the step of an absence is recorded last.

**Test.** `SplitCommits.*`, which gives each change a commit, and ends the leader after each.
