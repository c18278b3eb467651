# A write in doubt gave up at half of its timeout

**Found by** a lead from testing: a batch with a timeout of 50 s ended `in_doubt` after about 25 s. That run was not repeated. The cause below is from reading, and a unit test shows it.

**Cause.** A call that waits for an overloaded shard ends halfway, so that a write is not put in doubt by being sent late. That was also done to a write which was in doubt already.

**Fix.** Such a write waits for its place until its deadline, directly or behind an agent.

**Cost.** An overloaded shard may get such a write late in its time.

**Test.** `Overload.AWriteInDoubtWaitsForAPlaceUntilItsDeadline`. The wait behind an agent has none.
