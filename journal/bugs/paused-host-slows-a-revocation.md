# Two paused clients held a move up for 4 s

**Found by** the review of the first cure of [the collapse at the ports](../overload-at-the-ports.md), and by a tester on real processes, with 400 holders.

**Cause.** While two revocations were unanswered, one more was sent every 10 ms. Two paused holders never answer.

**Fix.** An unanswered one keeps its place only for `revoke_deadline`, or less where all could not then be told within `link_timeout`.

**Tests.** `Revocations.HoldersThatAreSilentDelayTheOthersOnlyOnce`.

**Cost.** Each two silent holders delay one revocation by up to 50 ms.
