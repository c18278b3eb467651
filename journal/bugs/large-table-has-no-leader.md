# A table within the stated limit unseated its leader

**Found by** the independent check of a7e4860. Between one and two million runs the leader stepped down and blamed etcd, and so did each term after it.

**Cause.** A snapshot was encoded in one turn, which counted against the commit's `takeover`, and was still due when the next term began. Each short term was followed by the storm in `rejoin-storm-in-a-large-table.md`.

**Fix.** `LogWriter` encodes the runs a chunk with each commit. Before a run changes or its region is dropped, it encodes the old run, so the snapshot is the table at one index, and its format is the same. Letting the log's replay repair a snapshot of several moments would not do: a later run may name a shard that the snapshot does not list.

A standby that loaded such a table also asked etcd for 1,024 keys of up to 256 KiB at once. Those reads timed out and held up the leader's commits, and in one run the leader lost its term meanwhile. It now asks for about 2 MiB.

**Tests.** `LargeTable.ALongLogOfLargeCommitsIsReadAFewMegabytesAtATime`, `LargeTable.ASnapshotReadsARunOnlyWhenItsChunkIsDue` and `LargeTable.ASnapshotIsOfOneMomentThoughTheTableChanges`.

**Cost.** None.
