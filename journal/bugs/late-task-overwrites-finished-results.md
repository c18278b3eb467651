# A late attempt overwrote finished results

**Found by** a tester who followed up the journal's admissions. Attempt 1 hung before it joined, and woke after attempt 2 had finished and left. Its takeover succeeded.

**Cause.** Attempts were compared only with clients that were listed.

**Fix.** [A stored bar](../bars-against-late-clients.md), at level 7.

**Test.** `LateClients.AnEarlierAttemptIsFencedAfterTheLaterHasLeftAlsoByTheNextLeader`, the simulator's `collisions` trials, and the planted bug `attempt-is-forgotten`.
