# The rerun of a large batch cost the lease

**Found by** a tester of the clients and connectors. A failed batch of 20 million additions lost its lease at every rerun.

**Cause.** `Lineup::enter` claimed every permit and sorted the failures under the client's lock. A cut `submit` claimed likewise.

**Fix.** Both claim in turns of a millisecond, and the sort takes no lock. Permits lie in trees, which never rehash.

**Test.** The tester's program, which needs 7 GB, now gets ahead. No test of the project shows this: a smaller batch shows it only by timing.

**Left.** Ctrl-C in a batch of millions still takes seconds (11 s for 10 million on a busy machine, before and after), since each write that has not started gets a permit before the call returns. One permit for a whole range of marks would need a log of every later write,
and the passes over the array that remain would still take about a second for 10 million, by estimate.
