# After a few stalls, the next is waited out (open)

**Found by** the author of the rule, and again by a tester of release 0.6.0, whose script passed on 0.5.0.

**How it shows.** Servers stall in turn, and come back. The fourth is evicted only after 2.2 s, where the first took 0.2. The tester at first blamed the size of the data, which is not the cause.

**Cause.** [The wary judge](../a-wary-judge.md) counts each eviction of a process that comes back well as a mistake, even if its stall was real, and doubles its wait.

**Test.** `make open-bugs BUGS=slow-pool-waits-for-a-silent-server`.
