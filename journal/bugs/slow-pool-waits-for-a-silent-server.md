# After a few stalls, the next is waited out

**Found by** the author of the rule, and again by a tester of release 0.6.0, whose script passed on 0.5.0.

**How it shows.** Servers stall in turn, and come back. The fourth is evicted only after 2.2 s, where the first took 0.2. The tester at first blamed the size of the data, which is not the cause.

**Cause.** [The wary judge](../a-wary-judge.md) counts each eviction of a process that comes back well as a mistake, even if its stall was real, and doubles its wait.

**Fix.** That rule is [deleted](../upkeep-of-a-pair.md#the-judge-no-longer-learns-from-its-mistakes). The fourth failover in a row took 0.6 s.

**Tests.** `Mistakes.*`, and `SlowPool.ServersThatStarveInTurnDelayNoFailover`. They replace tests that required the wait.

**Cost.** Servers that keep falling silent in turn are evicted each time.
