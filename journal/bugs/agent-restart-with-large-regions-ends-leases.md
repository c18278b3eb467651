# An agent's restart with large regions ends leases (open)

**Found by** a tester of release 0.6.0, who read the code behind the promises and showed it on real processes.

**How it shows.** Sixteen programs have five regions of 40 TB open through an agent of 16 threads. It is restarted, and all lose their leases.

**Cause.** `RunningAgent` joins all threads' saved layouts, with no check for repeats, and gives the whole list to each thread before it listens. That is threads x threads x ranges: 48 million calls of `MappingCache::learn`.

**Test.** `make open-bugs BUGS=agent-restart-with-large-regions-ends-leases`.
