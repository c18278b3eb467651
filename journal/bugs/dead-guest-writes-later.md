# `fence NAME` found no client, and that client's write landed afterwards

In a pool of two servers, a guest added to a counter as the page's backup crashed, and was killed. Its agent retired it after a lease. `pagepool fence task` then said that there was no such client,
which the changelog took to mean that none of its writes could land. The counter read 0, and 1 once the backup had restarted.

A survivor with no backup keeps a write unfinished for any length of time. Dropping it is not safe, since the former replica may have stored it. `fence --job` and `take_over_name` waited for it, and
`fence NAME` gave up at its lookup. It now waits for every client that had gone by then, and only then fails.

The wait is a command that retires nobody. Fencing by name a second time could have caught a successor that joined in between.

P4 bounds when a server *takes* a write, and not when it finishes. `docs/reference/promises.md` now says so.

Tests: `Fence.OfANameThatHasGoneWaitsForAServerThatMayStillTakeItsWrites`, `Jobs.AClientThatHasGoneCanBeWaitedForWithoutItsName`.
