# One drain's rate held back another

**Found by** the independent check of a7e4860's operator's tools. Beside a drain at 1 MB/s, one with no limit took 13 s.

**Cause.** A backup is sent by its page's primary, so nearly every shard sends for every drain. A shard had one ceiling, the lowest of its shares.

**Fix.** A View gives a `Pace` for each job but the slowest, and the shard keeps a ceiling for each (`Rates`). A transfer at its ceiling no longer ends the turn for other jobs.
A server that knows no paces keeps to the lowest share, as before.

**Not taken.** Letting a shard send for one job at a time needs no new field, but the slow job's moves would then hold the senders.

**Cost.** One field in the View, empty unless a shard sends for two jobs. A page with both copies on draining servers still moves one copy at a time.

**Test.** `TwoJobs` in `tests/server/rates_test.cpp`, and `Orders.AShardThatSendsForTwoDrainsGetsARateForEach`. The case then took 0.3 s.
