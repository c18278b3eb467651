# Kills in a full pool left pages unavailable for good

**Found by** the check of release 0.4.0, as `crash-in-a-repair-strands-pages`, `crash-loop-strands-pages` and `full-servers-cannot-resume`.
All servers ran with their memory, and merges failed and were retried for ever. The simulator's new `crash-loop` trial found the last two rows.

| Cause | Fix |
|---|---|
| A partial backup's successor got a role in a merge without being listed, so it could not free the retained pages that filled it | `transition::list_successors` |
| Each return listed one more id, and `resume` stopped at 32. Each id also reserved the run's room again | The limit is gone, spent ids leave by `transition::prune`, and a run counts once for each memory |
| A full shard refused a page that it had only as an unfinished write, at a newer version, or under its own id | `Intake::store` takes all three |
| A full partial backup refused a page that a write had already brought it, so the third copy was never freed. 2 of 4,000 seeds showed it | The same |
| A shard that was full for one run was avoided for all, even those whose pages it had, and each retry renewed that | A merge may use such a shard, and falls back on the survivor's server as its primary |

**Tests.** The `crash-loop` trial failed 32 of 60 seeds before. `Resuming.*`, `RetainedCopies.*` and `pruning.pml` cover the rules.

**Cost.** A `Report` has one more field. A full, overcommitted shard may pass its `--memory` by the pages of unfinished writes.
[The design](../room-belongs-to-the-memory.md) says what is left.
