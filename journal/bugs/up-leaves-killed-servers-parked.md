# `up` leaves killed servers parked

**Found by** the tester of the operator's tools. After the all-clear of `stop` the servers got SIGKILL. `up --dir` waited its whole timeout and the pool stayed stopped, in 2 of 2 runs. With SIGTERM it went on.

**Cause.** By reading: a killed server's memory keeps its mark, so the next process joins as parked. `start_parked_pool` does nothing about that.

**Fix.** `up` changes the mark to say that the memory was read back, as it would after a power cycle. Removing the memory would have thrown away a copy before the file was checked.

**Test.** `ParkedPool.IsStartedAgainByUpThoughItsServersWereKilled`.

**Later.** A server that was killed before it had parked did so when it was started again, and then held the stop. `up` now [orders the pool to resume](reboots-after-a-stop-lose-all.md), which replaced this fix: `ParkedPool.IsStartedAgainByUpThoughAServerWasKilledBeforeItHadParked`.
