# Recovery has named phases

**The problem.** Where a run stood was implicit. Fourteen files tested `backup`, `incoming` and `target` against "no shard", each in its own combination,
and a reader had to work out which states a test let through. Nothing checked that a lineage fitted the roles beside it.

| Option | Verdict |
|---|---|
| Rewrite recovery as a simpler protocol | Those either stop writes for a whole repair, or acknowledge on one copy |
| Store the phase in the placement | A second source of truth, and a change to the stored format |
| Derive it from the roles | Chosen. `Placement::phase()` costs four comparisons, and no format changes |

The leader now checks, before it commits a change, that the roles and lineage fit the phase, that the phase may follow the last, and that the last whole pair
is kept until the run is whole.

**One step for each eviction would be too strict a table.** `transition::repair` follows every eviction that has happened since it last ran, so one change can go from
Whole to Merging or Lost. Only the way up skips nothing: Alone never becomes Whole, and only Whole becomes Moving.

`Contact::settled` held `Report::followed`, and `Contact::finished` held `Report::settled`. They now have the report's names. `take_back` meant four things. The directory's is now
`readmit`, and the creditor's `reclaim`.

**No change of behaviour.** `pagepool-sim --seeds 600 --digests` gave the same 600 digests before and after, and no new check fired.
