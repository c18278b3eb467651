# Ports that came back one after another got healthy servers evicted

**Found by** a review of 0891cfe. After a switch's outage, a new leader evicted two or three servers whose ports were the last to come back.

**Cause.** The judge lets the network settle for as long as the fault had lasted, and a new leader counted that from its own election. The wait also began only once, when half of the servers were heard.

**Fix.** The leader remembers which servers it missed while it was in the minority, as each new one is at first. Whenever one of them comes back more than a grace late, the rest get another 2.2 s.

**An idea that was dropped.** A new leader could always assume the longest fault. That would delay every failover in which a server dies together with the leader from 0.55 s to 2.2 s, and still not cover ports that take longer than that in all.

**Tests.** `Judging.ANewLeaderWaitsForPortsThatComeBackOneAfterAnother` and `...ButNotForEverForOneThatStaysDown`. It was not tried on real processes.
