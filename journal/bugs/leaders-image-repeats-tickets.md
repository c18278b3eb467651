# A leader that resumes a running image gives out the same tickets again

**Found by** the independent check of [tickets](../tickets.md), by reading. The simulator's `leaders-image` trials show it without the fix.

**Cause.** A ticket is a keyed hash of a client's id, under a key that each leader draws once. An image of the running leader keeps its term and its key. If its etcd goes back with it, it gives out an id a second time,
and a shard that is cut off from it takes both clients. They then share a lease and write records. Their sequence numbers count nanoseconds and hardly collide, so no wrong answer has been worked out, nor ruled out. A shard that does reach it shows a later bookmark, but only until the index has caught up.

**Fix.** [Marks and vouching](../leaders-image.md). The options below were weighed before that.

**Why it was on the list.** It had been put outside the fault model. But the nonces of level 5 told the two clients apart, so software can.

| Option | Verdict |
|---|---|
| [Rounds](../running-images.md) between the leader and the shards | They show the leader its return only when it hears a shard, and the shard that is harmed hears no leader |
| A new key for each batch of ids | The image has the system's generator too, unless its hypervisor reseeds that. Shards would also keep a key for each batch |
| Mix the clients' own nonces into each batch's key | It would close it, if a batch is fixed before its key is made. But clients that join one at a time get a key each, shards never drop keys, and a complete view has them all. That is the cost that tickets removed. Not measured |
