# An idle client's layout goes stale (open)

**Found by** the independent check of a7e4860: `idle-host-without-directory`, `safe-switch-off-fails-accesses` and `dropped-regions-leak`, each with a case in `tests/open_bugs`.

**Cause,** by reading. A layout is fetched once, and only the client's own accesses correct it. So it still names servers that have gone, and regions that were dropped. A shard also forgets where pages went after a minute or two, even with no directory.

**Draft.** 28fd3f1, which is in the history and not in the tree, has the directory send clients and agents the extents that have changed. It was never compiled, and `PoolConnection` and `RegionCalls` are not wired up in it.
