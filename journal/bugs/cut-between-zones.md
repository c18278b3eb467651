# A cut between two zones is not failed over from the smaller one (open)

**Found by** the tester of [directory-hears-only-clients](directory-hears-only-clients.md), by reading, and then shown once. That fix caused it, and is kept, since there the pool itself stopped servers that worked.

**Cause.** The leader misses most servers, so it judges only if most clients miss them too. Here clients reach both zones, though no pair of copies that spans the cut can work. No data is at risk.

**Not tried,** for lack of time. Let a client count also when the servers that the leader hears suspect those that it misses.

**Test.** The case of this name in `tests/open_bugs`.
