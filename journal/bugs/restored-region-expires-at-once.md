# A restored region expired within seconds, or never

**Found by** a reading of the restore, and then shown by the test below. A region that was saved just before its expiry got only those seconds back, so it could go before its job began.
A part that came after that made the region anew. That restore never ended, and only its end set an expiry.

**Fix.** A restored region has at least an hour. While its restore is unfinished it has a week more than that, from the moment that it is made.

**Test.** `Manifests.ARegionSavedNearItsExpiryGetsAnHourAndALatePartLeavesNoneForEver`.

**Cost.** Memory may be held for up to an hour longer. An older directory ignores the expiry of an unfinished restore.
