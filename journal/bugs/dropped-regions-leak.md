# A client grew with each region that it opened and another client dropped

**Found by** the independent check of a7e4860. A worker opened a hundred regions of 4 TiB in turn, which their owner dropped. It kept all their layouts, and grew by 22 MiB.

**Cause.** A client heard of a drop only if it used the region again. An agent listed the regions once a minute, but told its guests nothing. Grants of a dropped region also stayed with each link, whoever had dropped it.

**Fix.** The [news of layouts](idle-host-without-directory.md) names the regions that are gone, and an agent passes that on to its guests. Forgetting a region takes its grants with it.
An agent lists regions only in a pool of format level 2, which has no such news.

**What remains.** A program keeps a few words for each region that it has opened, so that an old handle cannot hit a later region.
A guest that is between two leaders when its agent hears of a drop keeps that region's name and one run, until it uses the region.

**Cost.** None beyond that fix's.

**Tests.** `IdleRegion.LeavesNothingBehindWhenAnotherClientDropsIt`, `LayoutFeeds.ADropIsNews` and `FollowingLayouts.GuestsHearOfADrop`.
