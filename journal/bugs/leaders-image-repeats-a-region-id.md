# A leader's image repeats a region's id (open)

**Found by** reading, while designing a fix for [its tickets](leaders-image-repeats-tickets.md). It has not been run.

**Cause.** An image of a leader and its etcd has forgotten the regions that were made since, so it gives their ids out again. Servers still hold the forgotten region's pages under that id.
