# Two saves failed for want of a directory

**Found by** testers of growth and of a restored etcd. A program must be able to save a region that it has open, since that may be its last chance.

| What happened | Cause | Fix |
|---|---|---|
| A client that a restored directory had disowned wrote its files, and failed with `fenced` before the manifest | The question for the region's expiry forgave only `unavailable` | Any failure but an interruption records no expiry |
| With no directory, a region that another client had grown gave `unavailable`, though all its pages could be read | The larger size was confirmed by a call to the directory, even if the client knew it | The save scans the last page, which asks the directory only for a size that the client lacks |

**Tests.** `LastSaves.*`.

**Cost.** None.

**What remains.** A client that never learned of the growth does not know where the new pages are, so its save still needs a directory.
