# `pagepool upgrade` changed the terms of a drain, and shut out a suspended job

**Found by** the tester of the operator's tools, upgrading a pool that a7e4860 had made.

| What showed | Cause | Fix |
|---|---|---|
| A server that was draining for SIGTERM stayed drained after its restart. A drain with `--use-reserve` blocked | Level 2 stores neither term, and level 3 reads their absence as an operator's plain order | The upgrade is refused while a drain has copies left |
| A job of 0.2.0 that had been suspended for over ten minutes could never come back | The upgrade looked only at live clients | It names those that have timed out too. Most are dead, and there may be thousands, so one option abandons them all |
| At level 2, a drained server that is switched off fails `status --check` | The table cannot tell it from one that did not come back from a restart | None: `declare-dead` says that it is gone for good, and the guide now says so |

**Cost.** A pool that has ever had a client die needs `--abandon-timed-out`.

**Test.** `Orders.AnUpgradeWaitsForADrainWhoseTermsWereNotStored` and `FormatLevels.ShutOutAnOldClientThatHasTimedOutOnlyOnRequest`.
