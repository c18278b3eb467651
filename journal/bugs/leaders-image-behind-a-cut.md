# A leader's image goes on behind a cut (partly open)

**Found by** reading, while designing [marks](../leaders-image.md). A tester later showed both halves on real processes: [old replicas](restored-etcd-serves-old-pages.md) and [an old table](leaders-image-outlasts-its-marks.md).

**Cause.** Only a shard that has heard of a lost commit can show the image up. If all of those are cut off while others answer, the image may evict them, or outlast the marks by which it would know them.

Those two runs are fixed. [The decision](../lost-evictions.md) lists the runs that are left, and what would close each.

A tester of the fix showed one more: a server that was empty in the restored table gets pages from a new region, and vouches to the next leader.

**Test.** `make open-bugs BUGS=leaders-image-behind-a-cut` shows one of them: the lost history wrote with a server that joined in it.
