# Two partners that reach no directory hold up fences (open)

**Found by** the work on [a leader's bad routes](leader-misses-a-rack.md), whose fix leaves it.

**How it shows.** Two servers with both copies of a page lose their routes to every directory, and keep the others. `pagepool fence` then waits until the routes are back. So it does if one loses its routes
and the other crashes before the first is evicted.

**Cause.** A fence ends once every member has reported that it knows of it. These cannot hear of it.

**Why it is open.** They serve without a directory, as is promised, so they may go on renewing the fenced client's lease and confirming its writes. A fence that ended would say that no write can land while some can.
Evicting both does not help: their pages would be unavailable, and the merge must keep what they confirm meanwhile. Servers that stopped without a directory would break that promise.

Where other servers still reach them, those could carry the directory's views and their reports. That is a new path in the protocol, and was not tried. Where nobody reaches them, the fence has to wait.

**Test.** The case of this name in `tests/open_bugs`, also with `--crash`.
