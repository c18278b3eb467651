# A server ended when a shard ran out of cells

The simulator found it, in one seed of 12,000. The second form was found by reading. Both need a full tmpfs.

1. A View needed more lineage notes than there were cells, and `Ledger::put` aborted. A shard now counts first. If there is no room it hangs up, as if the View had been lost, logs why, and tries
   again each second. Meanwhile it may be evicted.
2. A spent record's cell is not erased, and a new process counts it as taken. Records went round all cells, so a new process had none, and aborted at every start. The reserve is now a fixed part of
   the root, which no record enters.

Keeping the notes on the heap alone was rejected: a kill would then lose acknowledged writes. Erasing spent records would cost a change for each write.

**Left.** A note can also be cut in two some turns after its View, when a copy is discarded. That still aborts if no cell is free just then. A file of 0.4.0 may have spent records in the reserve,
so on a full tmpfs its shard waits.

Tests: `ShortOfCells.*` and `Cells.*`.
