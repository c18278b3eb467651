# A fenced agent with large regions ends leases (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** An agent whose programs have five regions of 40 TB open is fenced. It starts afresh about 5 s later, and they all get `lease_expired`.

**Cause.** `watch` in `agent_command.cpp` rests 25 us for each range of each thread, so that it copies large layouts less often. But the same look is the only one that finds that the agent has been retired.

**Test.** `make open-bugs BUGS=fenced-agent-with-large-regions-ends-leases`.
