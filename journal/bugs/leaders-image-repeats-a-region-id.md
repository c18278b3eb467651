# A leader's image repeats a region's id

**Found by** reading, while designing a fix for [its tickets](leaders-image-repeats-tickets.md). The simulator's `leaders-image` trials show it without the fix.

**Cause.** An image of a leader and its etcd has forgotten the regions that were made since, so it gives their ids out again. Servers still hold the forgotten region's pages under that id.

**Fix.** A region is ready only once its shards have [vouched](../leaders-image.md) for the change that made it.
