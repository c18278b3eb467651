# A leader's image goes on behind a cut (open)

**Found by** reading, while designing [marks](../leaders-image.md). It has not been run.

**Cause.** Only a shard that has heard of a lost commit can show the image up. If all of those are cut off while others answer, the image may evict them, or outlast the 1,024 marks by which it would know them.
A position that is older than those is judged by its term and index alone.

| Option | Verdict |
|---|---|
| An eviction takes effect once most servers have its mark, and a promotion waits until most have vouched | The two majorities meet, so no old replica is promoted. But a pool that has lost one of two servers, or of two equal zones, would never fail over. Not built |
| Keep every mark | A drain adds up to a thousand a second |
| Refuse a position that is too old to judge | Any server that comes back after a repair has one |
| Keep, for each evicted shard, the marks that it may have, and refuse its copies if it has another | It would end the old table. But a slip in that list would throw away a sound replica, which is likelier than this bug. Not built |

## What a fix would take

The rule that closed [young images of servers](../young-images.md) fits here too: nothing counts until a peer has anchored it. It is neither modelled nor built.

A replica B is old only if, in the lost history, its primary P took a write with another backup C. Both had heard of a lost commit, so the image must miss two servers that could be a pair.
That answers the objection to majorities in the first row.

| The image misses | May it promote B? |
|---|---|
| One server, as in any pool of two | Yes. A primary with no backup takes no write |
| Only servers of one zone, and no pair may share a zone | Yes, for the same reason |
| Any others | Only once most servers have vouched for the eviction. And a primary takes writes with a new backup only once most have vouched for that appointment |

The judge already does nothing while it hears under half of the servers. But it has exceptions, two halves need not meet, and being heard is not vouching.

Three things are unsolved. C may be a server that joined in the lost history, which the image does not miss, so admissions need anchoring too, and majorities must meet across changes of membership.
The last row adds a round trip to the median server to every failover. And the old table after 1,024 marks needs a rule of its own.

So none of this bug is beyond software. The runs that the image cannot tell apart are these: P and C took writes and were then cut off, or both crashed at the image. No promise needs a failover in the second, so the leader may wait in both.
