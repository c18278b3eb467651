# `up` leaves killed servers parked (open)

**Found by** the tester of the operator's tools. After the all-clear of `stop` the servers got SIGKILL. `up --dir` waited its whole timeout and the pool stayed stopped, in 2 of 2 runs. With SIGTERM it went on.

**Cause.** By reading: a killed server's memory keeps its mark, so the next process joins as parked. `start_parked_pool` does nothing about that.

**Fix.** None was tried, and no test shows it yet.
