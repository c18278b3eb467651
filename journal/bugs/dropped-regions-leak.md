# A client grew with each region that it opened and another client dropped

**Found by** the independent check of a7e4860. A worker opened a hundred regions of 4 TiB in turn, which their owner dropped. It kept all their layouts.

**Cause.** A client heard of a drop only if it used the region again. An agent listed the regions once a minute, but told its guests nothing. Grants of a dropped region also stayed with each link, whoever had dropped it.

**Fix.** The [news of layouts](idle-host-without-directory.md) names the regions that are gone, and an agent passes that on to its guests. Forgetting a region takes its grants with it.
An agent lists regions only in a pool of format level 2, which has no such news.

A client still keeps the id of the last region that it opened under each name, so that its `drop` cannot hit a later one with that name.

**Cost.** None beyond that fix's.

**Tests.** `IdleRegion.LeavesNothingBehindWhenAnotherClientDropsIt`, `LayoutFeeds.ADropIsNews` and `FollowingLayouts.GuestsHearOfADrop`.
