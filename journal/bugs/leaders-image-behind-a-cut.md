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
