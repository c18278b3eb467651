# A leader turns away the servers that know more

**Found by** a tester who read the code behind the promises on restores and snapshots, and showed it on real processes. After a restore of etcd, two restarted servers were disowned and then evicted, and overwritten pages read as before.

**Cause.** `is_shut_out` held for any new process whose memory was ahead of the table, even in the same life of the pool. Only a running server halted the leader.

**Fix.** Any shard of the same life halts it. So does memory with pages from another life, until this one has had a region: etcd's disks may have been mounted late. `Join::holds_pages` spares a pool that is made again beside memory with nothing in it.

**Test.** `Heirs.MemoryFromAHistoryThatTheDirectoryLacksHaltsIt` replaces a test that required the bug. `Lives.ButItsMemoryHaltsOneThatHasNeverHadARegion`, and the planted bug `disown-a-later-memory`.

**Cost.** A field in `Join`. An operator who discards a pool but not its servers' memory now has to start the directories again too.
