# Two saves failed for want of a directory

**Found by** testers of growth and of a restored etcd. A program must be able to save a region that it has open, since that may be its last chance.

| What happened | Cause | Fix |
|---|---|---|
| A client that a restored directory had disowned wrote its files, and failed with `fenced` before the manifest | The question for the region's expiry forgave only `unavailable` | Any failure but an interruption records no expiry |
| With no directory, a region that another client had grown gave `unavailable`, though all its pages could be read | The larger size was confirmed by a call to the directory, even if the client knew it | The save scans the last page, which asks the directory only for a size that the client lacks |
| A client that had never used the new pages could not save either | The directory's news had their places but not the size, so the client dropped them | The news has the size, goes out at once, and is passed on by agents |

**Tests.** `LastSaves.*` and `Daemon.AGuestHearsOfAGrowthUnasked`.

**Cost.** Each growth starts a round of news, at the usual pace, and brings each guest of a following agent one message.

**What remains.** A client that is cut off from before the growth until the directory has gone still needs one. It could ask every shard for the new pages, but shards also know of growths that are then taken back.
