# One held write stopped every fence

**Found by** the tester of the operator's tools. A bit flipped on a page's primary, and its backup died under a small write, which was then held. Once the writer had
left, `pagepool fence` of an unrelated task did not return, and `take_over_name` gave `unavailable`. Nothing was lost.

**Cause.** A shard held its settled index back while any retired client had an unfinished write, and every fence went by that index. This was a
[known cost](drop-blocked-by-a-gone-writer.md) in a pool with no room for a second copy. Held writes brought it to pools with room.

**Fix.** A report lists those clients. The leader keeps the ids, name and job of each retired client until its writes have ended, so a fence by id, name or job waits
only for a writer that it may mean. To drop the write instead would be unsafe, since the server that is away may have it.

**What is left.** A writer holds up every fence if its shard has over 1,024 of them or is of 0.3.0, or if it was retired [under an earlier leader](takeover-waits-after-a-new-leader.md).

**Cost.** The leader remembers up to 65,536 clients, as a rule for two heartbeats each.

**Test.** `RetiredWriter` in `tests/directory/retired_writers_test.cpp`, and `tests/model/retired_writers.pml`.
