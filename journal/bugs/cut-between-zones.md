# A cut between two zones was not failed over from the smaller one

**Found by** the tester of [directory-hears-only-clients](directory-hears-only-clients.md), whose fix caused it.

**Cause.** A leader that misses most servers judged only if most clients missed them too. Here clients reach both zones, though no pair of copies that spans the cut can work.

**Fix.** Every client that is heard counts, if the missed servers are of no use to it: each of their partners is in touch and suspects them, and they hold no only copy. Their eviction then takes no page out of service.
In the script that showed the bug, writes work again after 6 s.

**An idea that was dropped.** Evict whenever more pages would be gained than lost. If two of the missed servers share pages, those still work, and the pool would stop them on the word of a minority. Neither side can heal all of such a pool, so that stays with the operator.

**Test.** `SmallerZone.*`.
