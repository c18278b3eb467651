# A running program could not save its region once the directory had halted

**Found by** the tester of the operator's tools, after etcd was restored from an old copy. The manual relies on a save at that moment.

**Cause.** Every save began by opening the region, to learn its family and whether it had been dropped.

**Fix.** The client keeps the family from its own open, since that never changes. No server serves a region that has been
dropped, so the first scan shows a drop. A region that the client has only restored is still opened first, as it may be unfinished.

**Cost.** A directory of release 0.2.0 names no family. A client that opened a restored region under one goes on without it after the upgrade,
until it opens the region again.

**Test.** `Checkpoints.ARegionThatIsOpenIsSavedWithNoDirectory` and `AnUnfinishedRestoreIsNotSaved`.
