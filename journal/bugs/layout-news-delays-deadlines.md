# A burst of news made calls late

**Found by** CI: in `Faults.many_holders_drained_page_by_page` under ASan, a call returned 168 ms after its deadline. The limit is 100.

**Cause.** One round of a `Context` read up to 256 links before any client had a turn, and only a turn ends a call at its deadline. That was harmless while each link had little to say.
With [layout news](idle-host-without-directory.md), a drain in single pages sent 250 runs to each of 400 clients in one process. A profile put 43% of that second in `MappingCache::learn`.

**Rejected.** A slower pace at the directory would leave idle clients' layouts old for longer in every pool, and any other costly message would do the same.

**Fix.** A `Context` breaks off a round after 10 ms, gives the turns that are due, and goes on with the events that are left before it waits for new ones. Servers and directories still end their rounds.

**Cost.** A client reads the clock once for each event of a round but the first.

**Test.** `Turns.ALongRoundBreaksOffForDeadlinesAndLosesNoEvent`, and the scenario.
