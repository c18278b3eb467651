# Waiting reads kept other guests from a shard's healthy pages

**Found by** an independent test of the unreleased 0.3.0. One guest read pages that could not be served, with a long timeout. 92% of another guest's reads of healthy pages ended in `retry`.

**Cause.** The same as for [waiting writes](waiting-writes-shut-out-a-shard.md), whose fix covered only frozen pages. A parked access counts against its link's allowance, which all
guests of a machine share. A shard also parked reads of withheld pages, reads for a backup that it suspected, and accesses from a later epoch while it had no directory.

**Fix.** `Primary::wait` refuses each of those at once, so that it waits in its client. A new suspicion frees the reads that are parked already. A withheld page with no backup now
gives `unavailable`, as the documents say.

**Cost.** Such an access is tried every 5 ms, so it can end that much later after a failover.

**Test.** `Accesses.AReadDoesNotWaitForABackupThatIsSuspected`, `OneFromALaterEpochDoesNotWaitForADirectoryThatIsGone` and `TheLastServerShowsAnUnfinishedWriteOnceTheOldPrimaryIsDead`.
