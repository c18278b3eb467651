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

**What is left.** If the leader dies too, an image from the last second before that still passes, or one second more for each 64 shards. An image with its server still running is not checked at all: its process offers no count.
