# A directory that is removed as it restarts keeps its vote (open)

**Found by** the tester of upgrades and etcd. `directories remove` exited with 0, and the member rejoined. Once it was off, one more loss left no leader.

**Cause,** by reading. The guard looks for its removal only once.

**A fix to try.** Look again before the promotion.
