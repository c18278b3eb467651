# A fenced copy wrote on through its own copies

**Found by** a tester of [the fence of pickled copies](fenced-job-writes-on-through-copies.md), who saw it once.

**How it showed.** A task with a pickled region gave that to a process pool of its own. The task's client was fenced, and the pool's workers went on writing.

**Cause.** Every copy named only the client that had opened the region.

**Fix.** A copy that has connected adds its client to the forebears of its own copies, and the directory fences a client with any of those. Each copy carries them all, since the ones between may have left.

To fence every copy of the origin would have needed no field, but one paused worker would then end a whole job.

**Cost.** A list in `Enrol` and in the client's record, at level 7. It has the last 16, or a handle that tasks hand back and forth would grow without end. The origin always stays.
A copy that was made before its source had connected is that one's sibling: to connect during pickling would lose errors in a process pool.

**Tests.** `test_the_copies_of_a_copy_are_fenced_with_it` and `LateClients.CopiesOfACopyAreFencedWithItAndItsSiblingsAreNot`.
