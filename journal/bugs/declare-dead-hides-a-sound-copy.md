# `declare-dead` promised no loss, and gave up a page's only sound copy

**Found by** a tester of the operator's tools.

**How it showed.** A server was paused, and a bit flipped on its partner. Reads of that page gave `unavailable`, but `status` counted no such page and awaited no server. `declare-dead` said that it would lose nothing, and the page was then `corrupt` for good.

**Cause.** Only the primary knew that the page was damaged. `status` and `declare-dead` went by the table, in which it was served.

**Fix.** A primary adds such pages to `Report::withheld`, with the copies that they wait for. `status` counts them and names those servers, so the alert fires. `declare-dead` counts them as lost, or as waiting if another of those servers is away too. Damage that no read, repair or scrub has met yet cannot be counted.

**Cost.** One field, which is empty at other times.

**Tests.** `Damage.TheDirectoryHearsOfAPageThatWaitsForAServerThatIsAway` and `Safety.DamagedPagesThatOnlyAnAbsentServerHasSoundAreUnavailableAndWouldBeLost`.
