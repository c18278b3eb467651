# Sealing a table's region buried its last batches

**Found by** an independent test of hash tables. After `region seal` every read gave `sealed`.

**Cause.** Readers must write to merge.

**Fix.** They then merge in `PrivatePages`, which lays the process's writes over the region. A refusal was rejected: it cannot see a table within a region, races with `create`, and rescues no table that is buried already.

**Cost and limits.** Each reader keeps the pages that it merged, up to the whole table. `writer()` still gives `sealed`.

**Test.** `TableCalls.ATableWhoseRegionWasSealedUnderItGivesAllThatWasFlushed`.
