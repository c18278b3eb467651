# A table within the stated limit unseated its leader

The independent check of a7e4860 showed it on real processes. Between one and two million runs the leader stepped down and blamed etcd, and so did each
term after it. A snapshot was encoded in one turn, which counted against the commit's `takeover`, and was still due when the next term began.

`LogWriter` now encodes the runs a chunk with each commit. Before a run changes or its region is dropped, it encodes the old run, so the snapshot is the table at
one index, and its format is the same. Letting the log's replay repair a snapshot of several moments would not do: a later run may name a shard that the
snapshot does not list. The storm that followed each short term is in `rejoin-storm-in-a-large-table.md`.

There is no cost. The records other than runs, such as the clients, are still encoded in one turn.

`LargeTable.ASnapshotIsEncodedBitByBitAndIsStillOfOneMoment` shows it.
