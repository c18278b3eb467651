# A table gave one input's counts for another's

**Found by** using the manual and the example as a newcomer would. Each run exited with 0.

| Steps | Result |
|---|---|
| `count_kmers` on one sample, and then as another job on a second | The second job had the first one's counts |
| The same on the two files of a read pair | 140,000 of 280,000 k-mers |
| The manual's loop with four tasks, run again with three | 15,000 of 120,000 keys counted twice |

**Cause.** A position did not say which input it was in.

**Fix.** A writer's number belongs to its first [owner](../writers-ledger.md). The manual and the examples name their input by content and share. `count_kmers` takes several files.

**Tests.** `TableOwners.*` and `test_table_inputs.py`.

[One rule](../whole-tables.md#what-it-removed) has since replaced this fix and its tests.
