# `up` leaves killed servers parked

**Found by** the tester of the operator's tools. After the all-clear of `stop` the servers got SIGKILL. `up --dir` waited its whole timeout and the pool stayed stopped, in 2 of 2 runs. With SIGTERM it went on.

**Cause.** By reading: a killed server's memory keeps its mark, so the next process joins as parked. `start_parked_pool` does nothing about that.

**Fix.** `up` changes the mark to say that the memory was read back, as it would after a power cycle. Removing the memory would have thrown away a copy before the file was checked.

**Test.** `ParkedPool.IsStartedAgainByUpThoughItsServersWereKilled`.

**Left open.** A server that was killed before it had parked does so when it is started again, and then holds the stop. `make open-bugs BUGS=up-waits-for-a-killed-stop`.
