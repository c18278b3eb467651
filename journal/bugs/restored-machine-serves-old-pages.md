# A machine that went back to an image served old pages

**Found by** a review of the known limits, and then run on real processes.

**How it showed.** Two partners and the leader were killed together. One started from an image of its memory, with the same inodes and times, and served pages that had been rewritten since.

**Cause.** Only the count of heartbeats shows such an image, and that was stored only at an eviction. A new leader that had never heard the server stored zero.

| Option | Verdict |
|---|---|
| Merge from both replicas after every kill | Exact if one is current, but a lone server could never resume without an operator. Not built |
| Store a count with each write | Puts etcd on the path of every write. Not built |
| Store the counts each second while the pool is in use | Chosen. It needs no new format |

**Test.** `Heirs.AnOldImageIsKnownThoughTheLeaderDiedWithItsServer`, `old_image.pml`, and the planted bug `heartbeats-die-with-the-leader`.

**Cost.** One commit a second, of at most 64 records, while any shard serves accesses.

**The second fix.** If the leader died too, an image from its last second still passed. Now an eviction records whether the leader had heard the shard. If not, a new process's copy of it is **doubted**, and a merge pulls every copy that is not dead.
`LastCopies.ThatMayBeAnOldImageAreMergedOnlyWithTheirPartners` shows it. The cost: if two partners die with the leader and only one returns, their pages wait for `declare-dead`, unless `bare_metal` is set.

**What is left.** An image passes if it was taken after the last heartbeat that the evicting leader heard, or if its partner's memory is gone. To all who are left, that is the same as a kill at the moment of the image: only the partner knew of the later writes.
So the first could be fixed only by never resuming alone, and the second not at all. An image with its server still running is not checked: its process offers no count. A `Join` could offer that of its last id.
